# Bug 502: The documented web server could not read the prefilter files

**Found by.** An independent tester of the product's contracts with the operating system.

**Symptom.** With the packaged unit, nginx as `www-data` got 403 for `filter.pointer`, so every new client was `off`.

**Cause.** The unit has `UMask=0027` and had `StateDirectoryMode=0750`, and the publisher created the public files like its private ones.

**Fix.** The publisher makes `filter_directory` and each file that it writes readable for all users, and at its start also the prefilter files of
earlier releases. The unit's state directory has mode 0751. Adding the web server to the group was rejected, since it would then read the list and the
feed state too.

**Test.** `scenarios/prefilter/web_server_cannot_read_filters.py`, and `public_disk_lets_other_users_read_its_files_but_no_foreign_ones` for existing
files.

**Cost.** Other users can traverse a node's state directory. What the node creates there stays closed to them by the umask. Copies of the unit for
other generations need the new mode.
