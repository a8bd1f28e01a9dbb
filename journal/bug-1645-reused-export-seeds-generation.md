# Bug 1645: a second attempt at a generation was seeded from the first one's export

**Found by.** An independent tester of the operator's tools.

**How it showed.** Both generations confirmed an `allow`. The new one's data was erased, and `init seed` accepted the kept export, which listed that URL.

**Cause.** The marker of [bug 1500](bug-1500-abandoned-export-seeds-generation.md) kept the export's digest for as long as the site existed.

**Fix.** The marker has a digest only while the generation cannot have confirmed a change. `init seed` clears it, and an export writes none while the generation's publisher has data.

**Test.** The scenario `reused_export_seeds_generation`.

**Cost.** A repeated `init seed` needs a new export.
