# Bug 744: a URL that was defanged only in its path was not listed

An independent tester of the publisher found that `http://host/invoice[.]exe` was hashed with its brackets. Import restored the dots only after `hxxp` or a failed parse.

Brackets are valid in a path, so both readings are now listed, withdrawn and deleted together, at the cost of a second record. A reading
with other directories, as that of `/kit/[.][.]/`, is left out. `allow` takes both readings since [bug 882](bug-882-allow-leaves-literal-url.md).

Tests: `defanged_path_lists_both_readings`, which replaces a case of `other_spellings_list_the_same_entry` that asserted the bug, and
`scenarios/publisher/partly_defanged_url_is_not_listed.py`.
