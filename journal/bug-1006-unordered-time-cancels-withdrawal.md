# Bug 1006: a time without an order cancelled a withdrawal

**Found by.** An independent tester of the fixes of the list.

**How it showed.** A listing of `31012026` beat its withdrawal of `01022026`. Any listing beat a withdrawal with the zero time of MySQL, Go or Unix.

**Cause.** The fix of [bug 885](bug-885-older-listing-cancels-withdrawal.md) compared any two numbers of the same length, and any two dates.

**Fix.** A time must start with a valid `YYYYMMDD` from 2001 to 2098, or be a Unix time from 1973 to 2098. Otherwise the row has no time, and the withdrawal wins.
That also excludes a listing's placeholder, such as `9999-12-31` or `2147483647`.

Ten digits in the order `DDMMYYhhmm` are also a Unix time. If at least half of a file's times can start with a day and month, in either order, a listing must be newer in every such reading.

**Tests.** The scenario `unordered_time_cancels_withdrawal`, further cases of `withdrawal_wins_unless_the_listing_is_certainly_newer`, and `unix_times_that_equal_dates_keep_their_order_if_most_others_are_no_dates`.

**Cost.** A really newer listing in another notation loses, and is reported. So can one in a short file whose Unix times happen to be such dates.
