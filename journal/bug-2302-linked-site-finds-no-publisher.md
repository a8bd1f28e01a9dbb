# Bug 2302: `init seed` found no old publisher beside a linked site (also 2303, 2304)

**Found by.** An independent tester of the fixes of bugs 2045 and 2200 to 2205.

**How it showed.** With `g2` as a symbolic link, every second seed was refused (2302), and a first one accepted an export that lacked a confirmed change (2303). The manual also omitted that `--without-forwarding` needs the old site removed (2304).

**Cause.** The command looked beside the link's target, whereas the publisher finds the site through the link.

**Fix.** It asks the publishers beside both paths. The manual names the step.

**Test.** The scenario `linked_site_refuses_second_seed`, also with `--returning`.

**Cost.** None.
