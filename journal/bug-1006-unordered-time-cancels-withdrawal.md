# Bug 1006: a time without an order cancelled a withdrawal

**Found by.** An independent tester of the fixes of the list.

**How it showed.** A listing of `31012026` beat its withdrawal of `01022026`. Any listing beat a withdrawal with the zero time of MySQL, Go or Unix.

**Cause.** The fix of [bug 885](bug-885-older-listing-cancels-withdrawal.md) compared any two numbers of the same length, and any two dates.

**Fix.** A time must start with a valid `YYYYMMDD` from 2001 to 2098, or be a Unix time from 1973 to 2098. Otherwise the row has no time, and the withdrawal wins.
That also excludes a listing's placeholder, such as `9999-12-31` or `2147483647`.

**Tests.** The scenario `unordered_time_cancels_withdrawal`, and further cases of `withdrawal_wins_unless_the_listing_is_certainly_newer`.

**Cost.** A really newer listing in another notation loses, and is reported. Ten digits in the order `DDMMYYhhmm` can equal a Unix time, and are still read as one (`known_issue_1006_ten_digits_that_start_with_the_day`).
