# Bug 2043: an unused site took the export for a later generation

**Found by.** An independent tester of the operator's tools.

**How it showed.** Generation 2 had a wrong plan and was never exported to. `export --feed-state g3/feed-state` recorded it nevertheless. `init seed` refused that export for generation 3, and every later change failed.

**Cause.** Of several sites without a list, `export` took the lowest, also after the fix of [bug 2120](bug-2120-export-ends-forwarding-to-later-generation.md).

**Fix.** The export is for the site that has its feed state file. It fails before any change if another site would get the forwarded changes.

**Test.** The scenario `export_marks_unused_generation`.

**Cost.** None. With the feed state outside the sites, the lowest site is still the default.
