# Bug 805: the next generation undid a rollback at its next poll

**Found by.** An independent tester of the fixes of the list, who also suspected the next three rows of the table.

**How it showed.** Both generations saved a rollback. Generation 2 then imported the bad file for the first time, and listed its 100 false positives.

**Cause.** The fix of bug 110 repeated a request and took that for the same effect. But the effect depends on the state that the request meets.

| Difference | Fix | Test in `operations/generations.rs` |
|---|---|---|
| A rollback or replacement overrides only the reports that its publisher has imported | Both publishers poll first. The command is confirmed only if each feed has the same digest in both, also afterwards | `rollback_and_replacement_outlast_…` |
| Generation 2 had polled first, so generation 1 undid the rollback | The same | The same |
| After a failover the publisher of the same name was stopped, or did not exist | The request goes to whichever publisher of the next site leads on this host. `export --feed-state` refuses a next generation that lacks one of the hosts | `change_reaches_…_after_a_failover_of_either`, `export_is_refused_…` |
| Generation 1 refused a repeated `allow --remove`, `feeds accept-entry` or removal of a feed, and did not forward it | A request with nothing to change is forwarded too. `allow --remove` is forwarded as its result, because a second one also ends a delete | `repeated_command_reaches_…` |
| Concurrent requests overtook each other, so a replacement removed a later confirmed entry from generation 2 | Requests are forwarded in the order in which they were saved | `change_during_a_replacement_…` |

Each test failed before the fix, and so did the scenario `next_generation_undoes_rollback`.

Copying generation 1's whole state with each rollback was rejected. If generation 2 has polled first, both would then import the bad file afterwards.

**Cost.** While two generations are configured:

- Commands no longer share a version.
- The poll can list a bad file's entries in the version just before the rollback.
- A rollback or replacement makes three more passes over the feed state. If a feed changes meanwhile, it is saved in both, fails, and must be repeated.
- Commands are confirmed only while both leading publishers are on one host.
