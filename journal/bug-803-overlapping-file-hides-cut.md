# Bug 803: an overlapping file hid a cut in `publish`

**Found by.** An independent tester of the fixes of the list.

**How it showed.** `publish a.txt b.txt` removed 599 entries of a cut `a.txt` without a warning.

**Cause.** The fix of bug 306 looked for each file's former end in the union of all files.

**Fix.** The first fix refused a large fall without additions. A cut with additions still hid, so the state now has each file's
count too. A file that has another end and a lower count than its predecessor lacks its former end, whatever the other files have.

**Cost.** If one of several files is reordered or appended to, and it and the list fall by over five, `publish` needs `--allow-shrink`.

**Tests.** `cut_with_additions_is_refused_although_another_file_has_its_former_end`, and the scenario `overlapping_file_hides_cut_publish`.
