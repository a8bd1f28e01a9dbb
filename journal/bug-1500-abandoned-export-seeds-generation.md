# Bug 1500: a recreated generation was seeded from the export of its abandoned first attempt

**Found by.** An independent tester of the fixes of bugs 1400 to 1443.

**How it showed.** Generation 2 was abandoned, an `allow` was confirmed, and a new generation 2 was seeded from the kept export. It listed that URL.

**Cause.** The first fix of [bug 1405](bug-1405-leading-standby-cannot-seed.md) accepted any feed state with the generation's number.

**Fix.** `init seed` always needs the marker with the export's digest, which a recreated site lacks.

**Test.** The scenario `abandoned_export_seeds_generation`.

**Cost.** A standby's marker must be copied with its export.
