# Bug 882: `allow` left a URL with `[.]` in its path listed

**Found by.** An independent tester of the fixes of the list.

**How it showed.** `allow 'https://shop.example/search?q=lure[.]example'` exited with 0, and `check` answered `listed`.

**Cause.** The fix of bug 744 lists two readings of such a URL, and `allow` took one.

**Fix.** `allow`, `allow --remove` and `feeds which` take the same readings as an import.

**Test.** `allow_and_its_removal_apply_to_both_readings_of_a_defanged_path`.

**Cost.** A second expression on the allowlist.
