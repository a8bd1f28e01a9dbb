# Bug 734: A page's flood of navigations let listed URLs open in other tabs

**Found by** an independent tester of the connectors, as a lead, which a second one confirmed.

**Symptom.** Without a prefilter, listed URLs that the user typed were refused with `timeout` or `queue_full`, and opened. On overloaded CPUs they were refused with `agent_unavailable`.

**Cause.** Each navigation of an opaque origin got a new caller, and so a share of the slots. The refusals of the user's own checks never counted as caused by a page.
A slow browser also ran into the extension's own timeout, which closed the connection and lost the answers.

**Fix.** Opaque origins share one caller for each tab, until its origin changes. Those two refusals give a warning if checks by pages were unanswered at the same time.
The timeout keeps the connection, and a late answer still takes effect.

**Tests.** `sandboxed_page_starves_other_tabs.py` in `scenarios/connectors/`, and "warns about a page whose verdict arrives after the extension's timeout".

**Cost.** Under such a flood, an unlisted URL can get a warning.
