# Bug 847: a version that was listed to one device marked it

**Found by.** An independent tester of recorded histories.

**How it showed.** An operator listed version N + 1 to one device, and then only N to all. On another network that device alone sent requests without slots.

**Cause.** What new links named and requested followed from the kept version. After a first fix they used dummies that name N, but the device still stood out:
it alone fetched the manifest of N, and it alone did not fetch the delta of N + 1 once that was listed.

**Fix.** Links act as if the client had kept no version as new as their first. All of them fetch the manifest and the delta of the newest common version, and name no older one.
A later version that the client has kept is named only once the links have fetched it too. Until then the slots are dummies.

**Test.** `new_links_are_alike_with_and_without_a_version_that_was_listed_to_one_device` and `new_links_that_lack_the_clients_version_carry_only_dummies_and_are_degraded`.

**Cost.** Each join takes two or three more requests, about 0.5 s, and up to 5 KB. A device that is one version behind no longer finishes its lookups in that version.
See also [bug 1480](bug-1480-new-links-abandon-prefilter-version.md).
One whose new group lists its version only after the join sends dummies until the lanes have carried that delta again.
