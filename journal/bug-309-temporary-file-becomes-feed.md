# Bug 309: Temporary files became feeds

**Found by** an independent tester of the publisher.

**Symptoms.** A failed download named `a.txt.new`, `tmp.XXXXXXXXXX` or `a.txt.tmp.4711` kept a withdrawn entry listed.

**Cause.** Only a list of suffixes was ignored.

**Fix.** A new file whose name extends another feed's, or marks it as temporary, is refused until `feeds accept`. Ignoring such names silently would lose a real feed, and feeds that are already imported continue.

**Tests.** `new_file_with_a_temporary_name_needs_acceptance` and `temporary_file_becomes_feed.py`.

**Cost.** A real feed with such a name needs one `feeds accept`.
