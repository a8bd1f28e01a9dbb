# Bug 3102: a restored site left the lost publisher's key valid

**Found by.** An independent test, operator 5.

**How it showed.** The site came from a copy before a rotation, and the host was replaced. Both keys had serial 1, and the lost one published a version.

**Cause.** The host chose the successor of the site's outdated delegation, and the root signed any request at the minimum.

**Fix.** A publisher's later key takes the successor of the minimum. A request says whether its key is pending, and the root refuses a pending publisher key that would not raise the minimum, unless the site or `signer-state` shows that it has signed that key. `--rotate` replaces such a key.
The record in `signer-state` alone was not enough, because the files of earlier releases lack it.

**Test.** The scenario `restored_site_keeps_lost_publisher_key`, and `site_from_a_backup_signs_no_second_publisher_key_with_the_same_serial`.

**Cost.** Requests and `signer-state` each have a new optional field.
