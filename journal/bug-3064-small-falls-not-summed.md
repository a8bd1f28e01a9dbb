# Bug 3064: successive small falls passed the guard

**Found by** a comparison of the manuals of two releases.

**How it showed.** 1,000 entries fell to 440 in four files without a fault.

**Cause.** The rule was dropped when the guard was rewritten.

**Fix.** A feed of over 100 entries is `shrunk` when it falls below half of its highest count of the last day. Expired indicators do not count, and time ends no such hold.

**Test.** `small_falls_are_held_once_they_add_up_to_half_within_a_day`.

**Cost.** At most 25 counts in each feed's state.
