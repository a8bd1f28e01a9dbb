# Journal

One file for each key decision: the problem, the options with their numbers, what failed, and the choice.

## Measurements

- [Baseline](baseline.md)
- [Performance runs of releases 0.1.0 and 0.2.0](performance-runs.md)
- [Scan kernel results](scan-results.md)
- [Running the full list on many machines](fleet-runs.md)
- [Loss and failing machines under 180,000 sessions](fault-runs.md)
- [The scaling results of releases 0.1.0 and 0.2.0](scaling-runs.md)
- [Ten million sessions](ten-million.md)
- [What the fixes after a0def54 cost on the lookup path](cost-of-fixes.md)
- [Where the time goes](time-breakdown.md)

## Trade-offs

- [Erasure coding, replication or no redundancy; the choice of k, m and partitions](erasure-coding.md)
- [Batch size against wait](batch-size.md)
- [One or two frontends per client](frontends-per-client.md)
- [Two, four or eight records per row](records-per-row.md)
- [Striped slots](striped-slots.md)

## Scan

- [The DPF: a half-tree with 1,024-row leaves](dpf-half-tree.md)
- [The scan on all cores](scan-all-cores.md)
- [Loop order, prefetching and threads](scan-memory.md)
- [Where the time goes on narrow rows](scan-narrow-rows.md)
- [Using the execution ports that GFNI leaves idle](scan-overlap.md)
- [One table for all versions](scan-overlays.md)
- [A second level of Strassen's algorithm](scan-outer-level.md)
- [Whole rows on all cores](scan-panels.md)
- [The innermost loop of each backend](scan-register-tiles.md)
- [Strassen's algorithm in the scan](scan-strassen.md)
- [Three key vectors, and the table as streams](scan-streams.md)
- [Stored sums, which were not adopted](stored-sums.md)

## Table and feeds

- [Merkle hash function](table-merkle-hash.md)
- [Cuckoo placement and updates](table-placement.md)
- [Prefilter encoding](prefilter-encoding.md)
- [A prefilter that names the sub-table](prefilter-located.md)
- [Feed import](feed-import.md)
- [Stating a feed's columns instead of guessing them](feed-tables.md)
- [Where the state of the feeds lives](feed-state.md)
- [One guard for the list, and one version for all waiting changes](list-guard.md)
- [Declared columns, exact entries and STIX](declared-columns.md)
- [Declared files, and the text of entries](declared-files-and-entry-text.md)
- [Exceptions, and the threat type in the prefilter](exceptions-and-threat-types.md)
- [URLs as Chromium reads them, and text that is not a URL](url-parsing.md)

## Links and the lookup path

- [CPU time and memory of link cryptography](link-cryptography.md)
- [Where a handshake travels](link-handshake.md)
- [How a lane chooses what to send](link-lane.md)
- [The UDP driver: batching, wake-ups and priorities](runtime-driver.md)
- [Clients keep their own schedule, and frontends place them](schedules.md)
- [Admission without agreement between frontends](admission.md)
- [An admitted client can slow only itself](client-isolation.md)
- [A group that responds but does not serve](failing-groups.md)
- [A slot that survives the network](located-slots.md)
- [The pool of whole-table workers](worker-pool.md)
- [The pool near its limit](pool-capacity.md)
- [A pool that changes by one machine, and workers without updates](pool-membership.md)
- [Large updates under load](large-updates.md)
- [Paced links](paced-links.md)
- [A fleet client's bytes](client-bytes.md)
- [Returning from an outage](outage-recovery.md)
- [What survives a change of network](link-identity.md)
- [The loss of a group or a zone](group-and-zone-loss.md)
- [The slot rate of a frontend and of a worker's links](link-throughput.md)
- [A second transport](stream-transport.md)
- [The client's CPU time and memory](client-cpu.md)
- [Keeping demand away from the sending thread](client-queue.md)
- [Consulting the prefilter before the queue](prefilter-of-any-age.md)
- [A memory-mapped prefilter, and downloads in the library](client-state-directory.md)
- [Immutable prefilter files behind a signed pointer](prefilter-downloads.md)
- [A client without polling, on any system and network](client-portability.md)
- [One connection in the client; the Safe Browsing port; several uplinks](client-connection.md)
- [A planner and a backoff for each file; published directories](download-planner.md)
- [Reading the prefilter without blocking a check](prefilter-reads.md)

## Versions

- [Agreement between two operators](versions-agreement.md)
- [Old disks, false reports and stolen keys](versions-recovery.md)
- [Freshness without trusting a disk](versions-freshness.md)
- [More versions, and fewer waits after a restart](versions-window.md)
- [Storing and moving the history](versions-history.md)
- [A worker's table through versions, restarts and bit flips](worker-table.md)
- [The formats of 0.3.0](formats-0.3.0.md)
- [Resizing a running deployment](resize.md)
- [One deployment, and the upgrade to 0.3.0](one-deployment.md)
- [A restore is declared](versions-declared-restores.md)
- [A change of the link profile](link-profile-change.md)
- [Repairs after the review of profiles, mirrors and checkers](review-repairs-0.3.0.md)
- [The election of a publisher](publisher-election.md)

## Tools

- [Long inputs through each interface](browser-batches.md)
- [Safe Browsing callers, timeouts and threat types](safe-browsing-callers.md)
- [The protection state, silent operators and the mode without links](protection-state.md)
- [The extension's transport and its warning page](browser-extension.md)
- [Holding each request until its verdict](holding-requests.md)
- [The Safe Browsing API and real clients](safe-browsing-clients.md)
- [Moving an agent to a second generation](operations-generations.md)
- [One site directory per party, and a manual that is its own test](operations-sites.md)
- [From a plan to a running deployment, and the rehearsal of the runbook](operations-deployment.md)
- [Sizing profile `small`, and pacing `check`](small-profile-sizing.md)
- [Planning a pool, and moving to it](pool-planning.md)
- [Renewal, revocation and root rotation](key-lifecycle.md)
- [Revocation by key serial](key-serials.md)
- [When a node is safe to stop](rolling-restart.md)
- [One alert for each fault](alerts.md)
- [Removing a false positive](false-positive-removal.md)

## Checks

- [Independent check on separate machines](final-check.md), and [its results](final-check-results.md)
- [Independent check of the changes since 0.2.0](promise-check.md)
- [Independent check of resizes, stripes, restores and exceptions](independent-check-0.3.0.md)
- [Independent check of imports and feeds](independent-check-feeds.md)
- [Independent check of failover and link profiles](independent-check-failover.md)
- [Design errors and the tests that exclude them](design-errors.md)
- [Checks that claimed more than they checked](check-exemptions.md)
- [Second reading of changed tests and limits](test-changes.md)
- [Load generator: sessions, time stamps and expected answers](load-generator.md)
- [Independent check of the promises, on one machine](load-independent-check.md)
- [Independent review of the code](review-findings.md)
- [Review of the structure, and a second reading of the dependencies](structure-review.md)
- [A manual of half the size, and its caveats as test cases](manual.md)
- [A walk-through as a new user](new-user-review.md)
- [Fuzzing the state machines](review-fuzzing.md)
- [The traffic audit: from packets to ticks](runtime-audit.md)
- [The deterministic simulator](simulator.md)
- [Overlapping the steps of CI](ci-phases.md)
- [One queue for CI](ci-queue.md)
- [Second reading of the tests that 0.3.0 deleted or changed](test-changes-0.3.0.md)

## Bugs

- [Independent tests after a0def54](correctness-tests.md)
- [Bug 101: a disk that returned after a restore replaced or stopped the restored history](bug-101-returning-disk.md)
- [Bug 102: a restore skipped the seed file and reported success](bug-102-restore-skips-seed.md)
- [Bug 103: `export` wrote an old version and reported success](bug-103-outdated-export.md)
- [Bug 104: restores and generations used version numbers again](bug-104-reused-version-numbers.md)
- [Bug 105: stale frontends or a stale mirror took a client back to a lost history](bug-105-stale-frontends-and-mirrors.md)
- [Bug 106: after a restore a client never adopted a new file or filter source](bug-106-configuration-after-restore.md)
- [Bug 107: replacing disks in turn destroyed the retained versions](bug-107-disk-replacement.md)
- [Bug 108: the publisher's clock alone pruned retained versions](bug-108-pruning-by-one-clock.md)
- [Bug 109: a truncated export seeded a generation](bug-109-truncated-export.md)
- [Bug 110: changes after the export reached only the old generation](bug-110-changes-after-export.md)
- [Bug 111: restarted stores vouched again for an expired version](bug-111-expired-version-returns.md)
- [Bug 112: `status` called nodes safe to stop without evidence](bug-112-unknown-counts-as-safe.md)
- [Bug 113: `init push` replaced the files of the running generation](bug-113-push-overwrites-generation.md)
- [Bug 114: a damaged backup passed `init push`, and then blocked the intact one](bug-114-damaged-seed.md)
- [Bug 115: `init configure` wrote files that 0.2.0 cannot read](bug-115-configure-breaks-old-nodes.md)
- [Bug 116: `rolling-restart` skipped an unreachable publisher](bug-116-rolling-restart-skips-publisher.md)
- [Bug 117: a worker overwrote another deployment's files](bug-117-worker-foreign-data.md)
- [Bug 201: A prefilter ahead of the slots was overruled by their older version](bug-201-prefilter-ahead-of-slots.md)
- [Bug 202: A retired prefilter answered after the slots' newer version had](bug-202-retired-prefilter.md)
- [Bug 203: A listed page cancelled its own warning](bug-203-page-cancels-warning.md)
- [Bug 204: Navigations through a service worker or `pushState` were not checked](bug-204-unchecked-navigations.md)
- [Bug 205: A listed download stayed on disk](bug-205-listed-download-stays.md)
- [Bug 206: Safe Browsing v5 misread bytes that are not UTF-8, and refused long queries](bug-206-safe-browsing-v5-inputs.md)
- [Bug 207: A client without links missed updates and reported success](bug-207-updates-without-links.md)
- [Bug 208: A suspected page kept running behind the neutral tab](bug-208-suspected-page-runs.md)
- [Bug 209: Another process could take the Safe Browsing port](bug-209-safe-browsing-port.md)
- [Bug 210: A damaged prefilter block gave a refusal without `suspected`](bug-210-damaged-prefilter-block.md)
- [Bug 211: A URL that six entries cover was always refused](bug-211-more-matches-than-slots.md)
- [Bug 301: Confirmed manual changes were lost](bug-301-manual-changes-lost.md)
- [Bug 302: Feeds' withdrawals never applied after `publish` or `rollback`](bug-302-withdrawals-never-apply.md)
- [Bug 303: A damaged file removed almost a whole feed](bug-303-damaged-file-empties-feed.md)
- [Bug 304: Four ways past the guard](bug-304-guard-skipped.md)
- [Bug 305: Old copies of feeds reverted the list](bug-305-old-copies.md)
- [Bug 306: A file cut at a line end removed entries silently](bug-306-cut-at-line-end.md)
- [Bug 307: `allow` succeeded and left a URL listed](bug-307-allow-leaves-url-listed.md)
- [Bug 308: misread lines](bug-308-misread-lines.md)
- [Bug 309: Temporary files became feeds](bug-309-temporary-file-becomes-feed.md)
- [Bug 310: `load` and `replay` changed a real list](bug-310-load-changes-real-list.md)
- [Bug 311: One faulty feed stopped the others](bug-311-one-feed-stops-others.md)
- [Bug 312: Good files stayed `truncated`](bug-312-good-files-stay-truncated.md)
- [Bug 313: a reload and `init seed` ignored `popular_sites_file`](bug-313-popular-sites-file.md)
- [Bug 314: withdrawals that were missed, and hosts that were skipped](bug-314-withdrawals-and-skipped-hosts.md)
- [Bug 315: Safe Browsing's type names, and headers in other languages](bug-315-type-names-and-headers.md)
- [Bug 401: a key that one generation had revoked published in the other](bug-401-revoked-key-in-other-generation.md)
- [Bug 402: clients took a prefilter that no operator had saved](bug-402-prefilter-without-receipts.md)
- [Bug 403: a stored key statement marked a device](bug-403-statement-marks-device.md)
- [Bug 404: a revocation appeared applied and was not](bug-404-revocation-not-applied.md)
- [Bug 405: demand delayed an agent's requests](bug-405-demand-delays-requests.md)
- [Bug 406: a failed frontend doubled an agent's traffic](bug-406-frontend-failure-doubles-traffic.md)
- [Bug 407: a change of network was missed or invented](bug-407-network-change-missed.md)
- [Bug 408: a configured proxy was bypassed](bug-408-proxy-bypassed.md)
- [Bug 409: traffic varied under faults](bug-409-traffic-under-faults.md)
- [Bug 410: the manual lists exceptions to constant traffic](bug-410-exceptions-to-constant-traffic.md)
- [Bug 411: sessions and history outlived their keys](bug-411-sessions-outlive-keys.md)
- [Bug 412: a client doubles its rate, and a directory aims clients at a third party](bug-412-client-and-directory-abuse.md)
- [Bug 501: A client on streams never recovered from an outage of three ticks](bug-501-stream-agent-never-recovers.md)
- [Bug 502: The documented web server could not read the prefilter files](bug-502-web-server-cannot-read-filters.md)
- [Bug 503: One delayed worker of a pool took every slot of a fixed share of the clients](bug-503-delayed-pool-worker.md)
- [Bug 504: The download budget turned protection off for days](bug-504-download-budget.md)
- [Bug 504: a version that was signed with a wrong clock left new clients without a prefilter](bug-504-issue-time-beyond-delegation.md)
- [Bug 505: A frontend with endpoints replied from another address of its host](bug-505-reply-address.md)
- [Bug 506: A thread died or stalled while its process looked healthy](bug-506-dead-and-stalled-threads.md)
- [Bug 507: temporary disk faults stopped a store for good, and full stores never pruned](bug-507-temporary-faults.md)
- [Bug 508: a restarted store waits for a dead one if a standby is configured](bug-508-dead-store-beside-standby.md)
- [Bug 509: A client never left a group that responded but refused](bug-509-refusing-group.md)
- [Bug 510: A client whose first request of each session was dropped never recovered](bug-510-first-request-dropped.md)
- [Bug 511: Clients that joined together took long to recover, and took the slots of admitted ones](bug-511-recovery-in-bursts.md)
- [Bug 512: `blindlist_update_config` deadlocked when it cancelled a move](bug-512-update-config-deadlock.md)
- [Bug 513: Draining a cell and reversing a generation move refused checks](bug-513-refusals-during-moves.md)
- [Bug 514: Accepted checks timed out when several callers used an agent](bug-514-accepted-checks-time-out.md)
- [Bug 515: streams ignored a working HTTP proxy](bug-515-stream-proxy-settings.md)
- [Bug 516: Reordered requests lost slots without any packet loss](bug-516-reordered-requests.md)
- [Bug 517: After a change of filter source, the old connection deleted the new one's snapshot](bug-517-shared-store-loses-snapshot.md)
- [Bug 518: an earlier publisher fenced the later standby](bug-518-earlier-publisher-fences-standby.md)
- [Bug 519: Four faults fired no alert, or a late one](bug-519-missing-alerts.md)
- [Bug 520: A reload reported success and silently ignored changed settings](bug-520-reload-ignores-settings.md)
- [Bug 521: A client stayed on streams although UDP worked](bug-521-streams-stay-open.md)
- [Bug 522: Cancellation missed checks from before a move, and a client without links forgot `Retry-After`](bug-522-cancellation-and-retry-after.md)
- [Bug 601: Simulator seeds 401548 and 7300480 violated constant traffic](bug-601-two-traffic-seeds.md)
- [Bug 602: Checks that were loosened after a failure](bug-602-loosened-checks.md)
- [Bug 603: Exemptions in the simulator's checkers and in `audit`](bug-603-checker-exemptions.md)
- [Bug 604: Faults that no test could produce](bug-604-untested-faults.md)
- [Bug 605: The seeded mutations missed three of four planted bugs](bug-605-mutations-miss-bugs.md)
- [Bug 606: The docs contradicted each other](bug-606-contradictions.md)
- [Bug 607: With a short freshness bound, a check of four slots timed out without any fault](bug-607-hold-ends-early.md)
- [Bug 608: the simulator's observer dropped an authentic request](bug-608-observer-drops-request.md)
- [Bug 609: two requests in one batch lost slots without any fault](bug-609-two-requests-in-one-batch.md)
- [Bug 610: a proposal whose number was skipped stayed on disk](bug-610-skipped-proposal-stays.md)
- [Bug 611: concurrent pushes to one directory failed](bug-611-concurrent-pushes.md)
- [Bug 612: a paused worker of a pool costs slots at a short timeout](bug-612-paused-worker-costs-slots.md)
- [Bug 701: A flipped bit made a confirmed removal have no effect](bug-701-damaged-record-hides-removal.md)
- [Bug 702: A damaged file in `filter_directory` left every new client `off`](bug-702-damaged-prefilter-file.md)
- [Bug 703: a store without replication links made frontends forget versions in use](bug-703-lagging-store-evicts-live-versions.md)
- [Bug 704: a lagging store kept an empty one from fetching the retained versions](bug-704-lagging-sibling-blocks-backfill.md)
- [Bug 705: a store with a losing proposal did not catch up](bug-705-losing-proposal-stalls-store.md)
- [Bug 706: one flipped bit in an erasure-coded cell refused half of all slots](bug-706-coded-worker-bit-flip.md)
- [Bug 707: one forward step of the publisher's clock removed the prefilter deltas](bug-707-clock-step-removes-deltas.md)
- [Bug 708: a publisher on a read-only disk grew without bound](bug-708-read-only-publisher-disk.md)
- [Bug 721: Safe Browsing never reported a suspected URL that followed a refused one](bug-721-refusal-hides-suspected-url.md)
- [Bug 722: Closing the browser during a check left a listed download on disk](bug-722-browser-exit-keeps-download.md)
- [Bug 723: A prerendered link that redirected was not checked](bug-723-prerendered-redirect.md)
- [Bug 724: A suspected page in a popup window was not covered](bug-724-popup-not-covered.md)
- [Bug 725: A client without links returned to an older prefilter at a takeover](bug-725-takeover-without-links.md)
- [Bug 726: A listed download in a new tab gave no warning](bug-726-download-in-new-tab.md)
- [Bug 727: A listed URL that redirected to a site without HTTPS gave no warning](bug-727-https-fallback-drops-verdict.md)
- [Bug 728: A listed download stayed on disk after an upgrade to HTTPS](bug-728-https-upgrade-keeps-download.md)
- [Bug 729: "Go back" on the neutral tab uncovered the listed page](bug-729-go-back-uncovers-page.md)
- [Bug 730: A listed download stayed on disk if the service worker was late](bug-730-late-service-worker.md)
- [Bug 731: After its stored snapshot was deleted, a running client stored no later prefilter](bug-731-deleted-snapshot.md)
- [Bug 732: a running `check -` never reconnected](bug-732-check-reconnects.md)
- [Bug 733: One unusual value failed a whole Safe Browsing v4 request](bug-733-safe-browsing-v4-values.md)
- [Bug 734: A page's flood of navigations let listed URLs open in other tabs](bug-734-sandboxed-page-starves-tabs.md)
- [Bug 735: "Proceed" could not open a listed site without HTTPS](bug-735-proceed-without-https.md)
- [Bug 736: a canary's metric depended on the agent's other callers](bug-736-canary-metric.md)
- [Bug 741: a replaced publisher stopped all lookups](bug-741-replaced-publisher-stops-lookups.md)
- [Bug 742: a stolen key that awaited its delegation was signed](bug-742-stolen-pending-key.md)
- [Bug 743: a renewal left restarted nodes down](bug-743-renewal-leaves-nodes-down.md)
- [Bug 744: a URL that was defanged only in its path was not listed](bug-744-defanged-path.md)
- [Bug 745: A record with a reserved hash blocked later publications](bug-745-reserved-hash.md)
- [Bug 746: A gzip file cut between its members removed almost a whole feed](bug-746-gzip-cut-between-members.md)
- [Bug 747: A feed's saved modification time moved backwards](bug-747-saved-time-moves-backwards.md)
- [Bug 748: `init seed` joined an export and a feed state of different versions](bug-748-export-and-feed-state-differ.md)
- [Bug 749: a second run of "Add a cell" or "Drain a cell" left `site.toml` invalid](bug-749-second-run-breaks-site-file.md)
- [Bug 751: the keys of a replaced machine stayed valid](bug-751-replaced-machine-keys.md)
- [Bug 752: A publisher deleted another generation's prefilter files](bug-752-shared-filter-directory.md)
- [Bug 753: a restart undid a revocation](bug-753-restart-undoes-revocation.md)
- [Bug 754: the keys of a retired generation stayed valid](bug-754-retired-generation-keys.md)
- [Bug 761: On streams, every change of group refused checks](bug-761-group-change-on-streams.md)
- [Bug 762: The repair of a damaged prefilter installed an older one](bug-762-repair-installs-older-prefilter.md)
- [Bug 763: A URL with five or more entries timed out while versions were frequent](bug-763-many-matches-time-out.md)
- [Bug 764: Clients left groups that answered every slot](bug-764-clients-leave-serving-group.md)
- [Bug 765: the previous connection answered from an older version](bug-765-previous-connection-answers-older-version.md)
- [Bug 781: a restore from the first seed file reused numbers](bug-781-restore-from-first-seed.md)
- [Bug 782: a restored site could neither sign nor push](bug-782-restored-site-blocked.md)
- [Bug 783: a restore from copied disks reused a number although frontends survived](bug-783-copied-disks-reuse-number.md)
- [Bug 784: a restore waited for all six stores](bug-784-restore-needs-all-stores.md)
- [Bug 785: four old disks made the nodes of the restored history exit](bug-785-old-quorums-displace-restored-history.md)
- [Bug 801: a next generation that could not save blocked all commands](bug-801-next-generation-blocks-commands.md)
- [Bug 802: an older file removed a held file's entries](bug-802-older-file-undoes-held-file.md)
- [Bug 803: an overlapping file hid a cut in `publish`](bug-803-overlapping-file-hides-cut.md)
- [Bug 804: a repeated `feeds accept` removed the feed from the next generation](bug-804-forwarded-accept-removes-feed.md)
- [Bug 805: the next generation undid a rollback at its next poll](bug-805-next-generation-undoes-rollback.md)
- [Bug 806: a numeric `updated_by` column was read as a time](bug-806-user-id-read-as-time.md)
- [Bug 821: a listed page caused the deletion of another tab's download](bug-821-unrelated-download-is-deleted.md)
- [Bug 822: after "Proceed", a `blob:` download of that page was deleted](bug-822-proceed-deletes-blob-download.md)
- [Bug 823: an unlisted PDF with a false prefilter match kept a warning](bug-823-false-match-pdf.md)
- [Bug 824: a listed page's download stayed if it started in a new tab or a frame](bug-824-indirect-download-is-kept.md)
- [Bug 825: an unlisted page that calls `replaceState` was replaced by a warning](bug-825-replace-state-replaces-page.md)
- [Bug 826: Safe Browsing requests with many API keys took all slots from the agent's socket](bug-826-api-keys-fill-queue.md)
- [Bug 827: a listed page's `data:` download from an empty frame can stay on disk](bug-827-ambiguous-download-is-kept.md)
- [Bug 841: a second successor of one root made all saved versions unreadable](bug-841-conflicting-root-hides-history.md)
- [Bug 842: a client stays in a group that lacks its version](bug-842-client-stays-in-lagging-group.md)
- [Bug 843: a new version made an accepted check time out](bug-843-new-version-times-out-accepted-check.md)
- [Bug 844: the earlier of two waiting publishers fenced the later one](bug-844-concurrent-publisher-starts.md)
- [Bug 845: a stalled disk left checks without a result](bug-845-stalled-disk-hangs-checks.md)
- [Bug 846: one I/O error at a start stopped a node for good](bug-846-io-error-at-start.md)
- [Bug 847: a version that was listed to one device marked it](bug-847-withheld-version-marks-device.md)
- [Bug 848: new links sent lookups to the thief of a retired root](bug-848-retired-root-gets-lookups.md)
- [Bug 849: a provisional session counted as silence](bug-849-provisional-session-counts-as-silence.md)
- [Bug 850: a rekey repeated an expired delegation after its renewal](bug-850-rekey-repeats-expired-delegation.md)
- [Bug 851: a repair during an outage installed an older prefilter](bug-851-repair-in-outage-installs-older-prefilter.md)
- [Bug 861: after a restore, a late mirror exhausted the download budget](bug-861-late-mirror-exhausts-budget.md)
- [Bug 862: a frozen mirror restarted a catch-up](bug-862-frozen-mirror-restarts-catch-up.md)
- [Bug 863: two frozen mirrors counted as a clock skew](bug-863-frozen-mirrors-count-as-clock-skew.md)
- [Bug 864: `Retry-After` turned a failed update into a success](bug-864-retry-after-hides-frozen-mirror.md)
- [Bug 865: a reversed move returned to an old prefilter](bug-865-reversed-move-reverts-prefilter.md)
- [Bug 866: frequent updates postponed a snapshot for ever](bug-866-updates-postpone-snapshot.md)
- [Bug 867: a damaged delta exhausted the download budget](bug-867-damaged-delta-exhausts-budget.md)
- [Bug 868: the previous connection stored an older prefilter](bug-868-previous-connection-stores-older-prefilter.md)
- [Bug 869: Safe Browsing never answered for a URL with many entries](bug-869-repeated-check-never-finishes.md)
- [Bug 870: misplaced `threatEntries` looked safe](bug-870-misplaced-entries-look-safe.md)
- [Bug 871: `check -` omitted `suspected` for a listed column](bug-871-check-hides-suspected-column.md)
- [Bug 881: the complete download after an interrupted one was `outdated`](bug-881-complete-download-is-outdated.md)
- [Bug 882: `allow` left a URL with `[.]` in its path listed](bug-882-allow-leaves-literal-url.md)
- [Bug 883: an identifier in a fragment listed the whole host](bug-883-fragment-identifier.md)
- [Bug 884: a rollback removed what fits only the next generation](bug-884-rollback-empties-larger-generation.md)
- [Bug 885: an older listing cancelled a later withdrawal](bug-885-older-listing-cancels-withdrawal.md)
- [Bug 886: `URL phishing (false positive)` listed the URL](bug-886-withdrawing-remark.md)
- [Bug 887: `feeds accept` still removed a feed from the next generation](bug-887-accept-without-feed-directory.md)
- [Bug 888: replacing a machine in the second generation revoked its new keys of the first](bug-888-second-replacement-revokes-new-keys.md)
- [Bug 889: a restore from copied disks reused a number if the workers started late](bug-889-late-workers-reuse-number.md)
- [Bug 890: a restored site signed a used directory serial](bug-890-directory-serial-reused.md)
- [Bug 891: a restored site renewed a replaced key](bug-891-replaced-key-renewed.md)
- [Bug 892: a ranked or commented line of `popular_sites_file` protected nothing](bug-892-popular-site-line.md)
- [Bug 893: `publish` of several files refused a fall of 12%](bug-893-several-files-refuse-small-fall.md)
- [Bug 901: a long batch returned stale answers](bug-901-long-batch-returns-stale-answers.md)
- [Bug 902: a cancellation ended another check with the same ID](bug-902-cancellation-hits-blocking-check.md)
- [Bug 903: `NO_PROXY` ignored parent domains and CIDR ranges](bug-903-no-proxy-ranges-ignored.md)
- [Bug 904: the publisher's stored key statement marked a device](bug-904-publisher-statement-marks-device.md)
- [Bug 905: a stored directory shows when a device was last online](bug-905-stored-directory-marks-device.md)
- [Bug 921: a revocation missed a generation whose site was elsewhere](bug-921-revocation-misses-moved-site.md)
- [Bug 922: a node overwrote another deployment's key statements](bug-922-foreign-key-statements.md)
- [Bug 941: a verdict deleted an unlisted file with the name of a listed download](bug-941-reused-file-name.md)
- [Bug 942: a listed page kept a download that it started from its `blob:` document](bug-942-blob-document-keeps-download.md)
- [Bug 943: a listed page kept running in an `about:blank` window](bug-943-written-window-outlasts-warning.md)
- [Bug 944: a listed page deleted the download of a page from the back/forward cache](bug-944-restored-page-download.md)
- [Bug 945: an unlisted download was deleted because its link targeted a listed page's tab](bug-945-named-target-download.md)
- [Bug 946: a page stalled other tabs through the content script](bug-946-download-reports-stall-browser.md)
- [Bug 947: a listed page kept its download by evicting the report](bug-947-evicted-report-keeps-download.md)
- [Bug 961: a restart of all nodes made the publisher's copy unusable](bug-961-cold-start-abandons-publisher.md)
- [Bug 962: a store with an abandoned seed file restarted for ever](bug-962-abandoned-seed-restarts-store.md)
- [Bug 963: a standby exited after a restart of all other nodes](bug-963-standby-exits-after-cold-start.md)
- [Bug 964: a push failed after a retired generation's sites were removed](bug-964-push-fails-after-retirement.md)
- [Bug 981: a new version suspended the turns of the callers](bug-981-new-version-suspends-round-robin.md)
- [Bug 982: cached records hid the most specific one](bug-982-cached-records-hide-specific-record.md)
- [Bug 983: a reversed move selected an unreachable generation](bug-983-reversed-move-to-unreachable-generation.md)
- [Bug 984: a repeated lookup waited behind later checks](bug-984-repeated-lookup-queues-last.md)
- [Bug 1001: `feeds accept-entry` listed an entry in one generation only](bug-1001-accept-entry-skips-old-generation.md)
- [Bug 1002: a forwarded rollback undid an earlier one](bug-1002-forwarded-rollback-relists-entries.md)
- [Bug 1003: `allow` missed the entries of a refused feed file](bug-1003-allow-misses-refused-feed.md)
- [Bug 1004: the complete download after an interrupted one stayed `outdated`](bug-1004-complete-download-stays-outdated.md)
- [Bug 1005: a repeated `allow --remove` ended a manual delete](bug-1005-repeated-allow-remove-ends-delete.md)
- [Bug 1006: a time without an order cancelled a withdrawal](bug-1006-unordered-time-cancels-withdrawal.md)
- [Bug 1007: `URL,phishing,false positive (ticket 7)` listed the URL](bug-1007-longer-withdrawing-remark.md)
- [Bug 1021: a surviving proposal hid a restore](bug-1021-completed-proposal-hides-restore.md)
- [Bug 1022: a store that returned during the first version of a restore stopped all versions](bug-1022-late-survivor-stops-restore.md)
- [Bug 1041: a listed page deleted the download of an unlisted page's `blob:` document](bug-1041-named-target-blob-download.md)
- [Bug 1042: `history.back()` to a `blob:` document removed it from its creator's verdict](bug-1042-blob-history-loses-verdict.md)
- [Bug 1043: a listed page escaped its verdict by navigating a tab with an unlisted page](bug-1043-navigated-tab-escapes-verdict.md)
- [Bug 1044: the download of a listed page's frame stayed if another tab showed the frame's URL](bug-1044-frame-referrer-keeps-download.md)
- [Bug 1045: a reversed move selected a generation without workers](bug-1045-reversed-move-to-failing-generation.md)
- [Bug 1046: a listed page kept a file that it downloaded by navigating to a `blob:` URL](bug-1046-blob-navigation-keeps-download.md)
- [Bug 1047: a page with many frames stalled other tabs through the content script](bug-1047-frame-reports-stall-browser.md)
- [Bug 1061: a refused feed file kept `allow` from the next generation](bug-1061-refused-feed-stops-forwarded-allow.md)
- [Bug 1062: a replaced publisher host confirmed changes that the next generation lacked](bug-1062-replaced-publisher-host-skips-forwarding.md)
- [Bug 1063: `allow` omitted the narrower entries of the next generation](bug-1063-allow-omits-entries-of-next-generation.md)
- [Bug 1064: a stalled push blocked every later one](bug-1064-stalled-push-blocks-revocation.md)
- [Bug 1065: an invalid `feeds.toml` hid narrower entries from `allow`](bug-1065-invalid-settings-hide-narrower-entries.md)
- [Bug 1066: a forwarded rollback unlisted restored records](bug-1066-forwarded-rollback-unlists-restored-entries.md)
- [Bug 1067: a repeated rollback ended its own removal](bug-1067-repeated-rollback-splits-generations.md)
- [Bug 1068: a revocation missed the host's requested key in another generation](bug-1068-stolen-pending-key.md)
- [Bug 1069: a site from before the ledger renewed a replaced key](bug-1069-restored-site-reverses-key-order.md)
- [Bug 1081: an old copy of a held file listed withdrawn entries again](bug-1081-old-copy-of-held-file.md)
- [Bug 1082: an ambiguous clause unlisted its row](bug-1082-ambiguous-clause-unlists-row.md)
- [Bug 1083: further complete downloads stayed `outdated`](bug-1083-unchanged-download-stays-outdated.md)
- [Bug 1084: an upgrade between two downloads outdates the complete one](bug-1084-upgrade-outdates-download.md)
- [Bug 1085: a surviving proposal of version 1 hid a restore](bug-1085-staged-first-version-hides-restore.md)
- [Bug 1101: a stolen first key of a new generation survived its replacement](bug-1101-stolen-first-key.md)
- [Bug 1102: a repeated `init push --rotate` deleted the signed key](bug-1102-repeated-rotation-discards-key.md)
- [Bug 1103: `init sign` refused the keys of a renamed host](bug-1103-renamed-host-blocks-renewal.md)
- [Bug 1104: bug 1081 returned if a backup rounded the time](bug-1104-rounded-time-relists-entries.md)
- [Bug 1105: `false positive (ticket 7)` cancelled no listing](bug-1105-withdrawing-clause-cancels-no-row.md)
- [Bug 1106: an ambiguous category after the first 1,000 rows unlists its row](bug-1106-late-ambiguous-clause.md)
- [Bug 1107: undoing a rollback unlists entries of the next generation's feed](bug-1107-undone-rollback-unlists-next-feed.md)
- [Bug 1108: stores that restarted during the first version waited for a dead one](bug-1108-first-version-waits-for-dead-store.md)
- [Bug 1121: an unlisted page's empty document gets the warning of a link that it has opened](bug-1121-unlisted-empty-document-gets-warning.md)
- [Bug 1122: a download stays if two listed pages of one host are related](bug-1122-two-listed-pages-keep-download.md)
- [Bug 1123: a frame's download stays if the opener has a frame of that origin](bug-1123-shared-frame-origin-keeps-download.md)
- [Bug 1124: a download in a listed page's own window stays if a related tab has its origin](bug-1124-own-window-keeps-download.md)
- [Bug 1141: the category `legitimate (compromised)` unlisted its row](bug-1141-parenthesized-remark-unlists-row.md)
- [Bug 1142: a rotation kept a stolen key that had been signed](bug-1142-rotation-keeps-signed-stolen-key.md)
- [Bug 1143: `init sign` refused the installed keys after a restore and a rename](bug-1143-restored-site-with-renamed-host.md)
- [Bug 1144: a repeated `init push --rotate` can delete a key that is being signed](bug-1144-repeated-rotation-during-signature.md)
- [Bug 1145: `false positive (no longer hosted)` cancelled no listing](bug-1145-negated-remark-cancels-no-row.md)
- [Bug 1146: bug 1081 returned if a backup had a later time](bug-1146-later-copy-time-relists-entries.md)
- [Bug 1200: a publisher's crash during a large update stopped all `fleet` clients](bug-1200-publisher-crash-leaves-no-prefilter.md)
- [Bug 1201: a second rebuild of the table retired the version that clients used](bug-1201-rebuild-retires-version-in-use.md)
- [Bug 1220: the category `removed (ticket 7)` was listed](bug-1220-removal-with-remark-is-listed.md)
- [Bug 1221: the category `whitelisted (no)` unlisted its row](bug-1221-denied-withdrawal-unlists-row.md)
- [Bug 1222: a node that started during `init push --seed` stayed down](bug-1222-start-during-seed-transfer.md)
- [Bug 1223: an upgrade applied a held file that lacked its trailer](bug-1223-upgrade-applies-truncated-feed.md)
- [Bug 1224: `allow` missed the entries of a missing feed](bug-1224-allow-misses-missing-feed.md)
- [Bug 1225: an early export seeded a generation without later changes](bug-1225-early-export-skips-forwarding.md)
- [Bug 1226: a second run of "Sign the first version" emptied `first.seed`](bug-1226-second-signature-empties-seed.md)
- [Bug 1240: a key statement was written only once](bug-1240-unsaved-key-statement.md)
- [Bug 1241: behind a NAT with an address pool, one lost tick ended all lookups](bug-1241-nat-address-pool.md)
- [Bug 1242: a stalled read of the stored prefilter leaves checks without a result](bug-1242-stalled-read-hangs-checks.md)
- [Bug 1243: a client stayed `protected` while a write stalled](bug-1243-stalled-write-stays-protected.md)
- [Bug 1244: `check` printed an answer after its version had expired](bug-1244-check-prints-expired-answer.md)
- [Bug 1300: each operator can end with another history if the signers of a jump restart](bug-1300-restarted-signers-split-history.md)
- [Bug 1340: a listed page kept the download of an empty document in its own tab](bug-1340-empty-document-keeps-download.md)
- [Bug 1341: the extension's test suite could hang](bug-1341-extension-suite-hangs.md)
- [Bug 1342: a burst of Safe Browsing requests lost the one on a kept-alive connection](bug-1342-burst-evicts-kept-alive-connection.md)
- [Bug 1360: a client was refused because its address had the hash of a misbehaving one](bug-1360-address-hash-collision.md)
- [Bug 1400: `false positive (not phishing)` cancelled no listing](bug-1400-reasoned-withdrawal-cancels-no-row.md)
- [Bug 1401: the category `removed: false positive` was listed](bug-1401-removal-as-false-positive-is-listed.md)
- [Bug 1402: an upgrade with a held file let an old copy pass](bug-1402-upgrade-applies-old-copy.md)
- [Bug 1403: an upgrade forgot that a feed has a trailer](bug-1403-upgrade-forgets-feed-trailer.md)
- [Bug 1404: a failed export let an early one seed a generation](bug-1404-failed-export-admits-early-export.md)
- [Bug 1405: the export of a leading standby could not seed a generation](bug-1405-leading-standby-cannot-seed.md)
- [Bug 1406: one bulk time turned Unix times into dates](bug-1406-bulk-time-unlists-relisted-entry.md)
- [Bug 1420: a revoked host's expired key of another generation was renewed](bug-1420-expired-stolen-key-is-renewed.md)
- [Bug 1421: a root key from a backup signed a stolen request](bug-1421-restored-root-signs-stolen-request.md)
- [Bug 1422: after a pause, `check` stayed at one URL for each round trip](bug-1422-paused-check-repeats-serially.md)
- [Bug 1423: a pending rotation made `init push` skip a renewal](bug-1423-pending-rotation-hides-renewal.md)
- [Bug 1424: a revocation missed a renamed host's keys of another generation](bug-1424-renamed-host-keeps-stolen-key.md)
- [Bug 1440: after a cold start a prefilter could not advance through the lanes](bug-1440-cold-start-expires-prefilter.md)
- [Bug 1441: a cold start deleted the deltas for clients of 0.2.0](bug-1441-cold-start-removes-legacy-deltas.md)
- [Bug 1442: after a cold start, lookups wait for a large update that was queued](bug-1442-cold-start-waits-for-large-update.md)
- [Bug 1443: one old disk stopped all stores after a restart during a restore](bug-1443-old-disk-blocks-interrupted-restore.md)
- [Bug 1460: a listed host's download stayed if a connected page had a frame of that host](bug-1460-opener-frame-keeps-download.md)
- [Bug 1461: an unlisted page's file was deleted if it targeted a listed page's empty window](bug-1461-named-empty-window-download.md)
- [Bug 1462: a former opener stayed a candidate after the user had typed another address](bug-1462-former-opener-stays-candidate.md)
- [Bug 1463: a listed page's frame got an unlisted host's own document replaced](bug-1463-listed-page-frame-replaces-document.md)
- [Bug 1464: a listed page's document got no warning in a window without an opener reference](bug-1464-blob-in-reachable-window.md)
- [Bug 1480: new links left the prefilter's version, and then depended on a current mirror](bug-1480-new-links-abandon-prefilter-version.md)
- [Bug 1481: with an old client file, each start refuses checks for 3 s](bug-1481-old-client-file-refuses-checks.md)
- [Bug 1482: one retired frontend kept new links from the stored directory](bug-1482-retired-frontend-holds-new-links.md)
- [Bug 1500: a recreated generation was seeded from the export of its abandoned first attempt](bug-1500-abandoned-export-seeds-generation.md)
- [Bug 1501: `cleared (no malware only phishing)` cancelled a listing](bug-1501-threat-after-negation.md)
- [Bug 1502: a renamed host that had rotated its keys kept those of another generation](bug-1502-renamed-rotated-host.md)
- [Bug 1503: a key that a wrong clock took for expired was never revoked](bug-1503-wrong-clock-hides-key.md)
- [Bug 1504: another site's damaged ledger stopped the push of a revocation](bug-1504-damaged-ledger-blocks-revocation.md)
- [Bug 1505: a bulk import with consecutive Unix times turns a file's times into dates](bug-1505-bulk-import-times.md)
- [Bug 1520: an unlisted page's file was deleted after the user had typed into a third tab](bug-1520-middle-tab-disconnects-windows.md)
- [Bug 1521: a file stayed although every open page was listed](bug-1521-listed-page-frame-keeps-download.md)
- [Bug 1522: `cleared (no malware except phishing)` cancelled a listing](bug-1522-threat-after-other-conjunction.md)
- [Bug 1523: `init revoke --host` can also revoke the machine that this host has replaced](bug-1523-revocation-hits-former-machine.md)
- [Bug 1524: a new Safe Browsing connection was evicted before idle ones](bug-1524-new-connection-evicted-first.md)
- [Bug 1525: a host that was renamed twice keeps its keys of another generation](bug-1525-twice-renamed-host.md)
- [Bug 1526: a `blob:` document gets the warning of a page that its opener has gone to](bug-1526-later-opener-page-replaces-document.md)
- [Bug 1527: a window that is named after `document.write` can lose an unlisted page's file](bug-1527-written-window-hides-name.md)
- [Bug 1600: a disk from before a jump that the backup includes blocked a restore](bug-1600-disk-before-jump-blocks-restore.md)
- [Bug 1620: an interrupted listed download could be resumed after a restart](bug-1620-resumed-download.md)
- [Bug 1621: a download from an outage of the agent was not checked again](bug-1621-idle-worker-ends-retry.md)
- [Bug 1622: a page from an outage of the agent kept its later downloads](bug-1622-idle-worker-drops-page-check.md)
- [Bug 1623: "Retry" of a download got the first attempt's verdict](bug-1623-retried-download.md)
- [Bug 1624: `cleared (not malware -- phishing)` cancelled a listing](bug-1624-threat-after-punctuation.md)
- [Bug 1625: the redirect of a resumed download was not checked](bug-1625-resumed-download-redirect.md)
- [Bug 1626: a listed file stays if the user removes it from the list of downloads before the verdict](bug-1626-erased-download-is-kept.md)
- [Bug 1627: a damaged delta after the newest snapshot stopped a client's updates](bug-1627-damaged-delta-after-snapshot.md)
- [Bug 1640: a recreated generation repeated the numbers of its abandoned attempt](bug-1640-recreated-generation-reuses-numbers.md)
- [Bug 1641: an unseeded site ended the forwarding to a later generation](bug-1641-unseeded-site-ends-forwarding.md)
- [Bug 1642: with a root key from a backup, a revocation missed the host's keys of another generation](bug-1642-restored-root-misses-other-generation.md)
- [Bug 1643: another site's damaged key statement stopped the push of a revocation](bug-1643-damaged-statement-blocks-revocation.md)
- [Bug 1644: a revoked host stopped the renewal of all other keys](bug-1644-revoked-host-blocks-renewal.md)
- [Bug 1645: a second attempt at a generation was seeded from the first one's export](bug-1645-reused-export-seeds-generation.md)
- [Bug 1646: the export of a paused node omitted confirmed versions](bug-1646-paused-node-exports-old-version.md)
- [Bug 1647: an export right after a publication omitted it if the disk was full](bug-1647-immediate-export-omits-version.md)
- [Bug 1740: an unlisted page's file was deleted after it had cleared a window's `opener`](bug-1740-cleared-opener-download.md)
- [Bug 1741: an unlisted page's file was deleted if it targeted a listed page's loading window](bug-1741-loading-window-download.md)
- [Bug 1742: a navigation without an initiator's origin belonged to the navigated page](bug-1742-unknown-initiator-download.md)
- [Bug 1743: the download of a page without a content script was deleted](bug-1743-unobserved-page-download.md)
- [Bug 1800: quotation marks or a percent sign in a remark kept a withdrawn entry listed](bug-1800-punctuation-in-remark-keeps-listing.md)
- [Bug 1801: two restores of a seed file from a wrong clock got one number](bug-1801-seed-clock-repeats-restore-number.md)
- [Bug 1802: after a rollback restores the only, removed feed, `allow HOST` fails and its remedy is refused](bug-1802-rollback-of-removed-feed-blocks-allow.md)
- [Bug 1803: an export from while the next generation's publisher had an empty disk can seed it later](bug-1803-export-before-refill-seeds-generation.md)
- [Bug 1820: another site's damaged ledger kept a revocation from that generation](bug-1820-damaged-ledger-stops-forwarding.md)
- [Bug 1821: an outdated copy of another site spared a renamed host's keys](bug-1821-moved-host-keeps-stolen-key.md)
- [Bug 1822: some revoked nodes still stopped the renewal of the others](bug-1822-revoked-request-blocks-renewal.md)
- [Bug 1823: a restored offline machine without the other site missed that generation's keys](bug-1823-restored-offline-machine-misses-generation.md)
- [Bug 1824: the export of a node that still runs 0.2.0 needs `--version`](bug-1824-export-rejects-node-of-0.2.0.md)
- [Bug 1825: a backup of another site made a revocation hit another machine](bug-1825-backup-site-widens-revocation.md)
- [Bug 1826: a push ignored another site's damaged statement if its own site had none](bug-1826-push-ignores-damaged-first-statement.md)
- [Bug 1840: after a mirror's outage of ten minutes, clients requested only the older snapshot](bug-1840-missing-delta-causes-snapshot.md)
- [Bug 1841: a thread for the prefilter's reads caused false warnings, a hang and slow checks (also 1842 to 1844)](bug-1841-read-thread-warns-of-unlisted-urls.md)
- [Bug 1860: a listed popup of a sandboxed frame kept the file of its own link](bug-1860-sandboxed-popup-keeps-download.md)
- [Bug 1861: a listed popup's `blob:` document got no warning if the popup closed itself](bug-1861-closed-popup-document.md)
- [Bug 1862: "Retry" saved a cancelled download if only an earlier hop of its redirects was listed](bug-1862-retried-redirect-download.md)
- [Bug 1863: an unlisted page's `blob:` document got the warning of a popup that could not reach it](bug-1863-cleared-opener-popup-warning.md)
- [Bug 1864: `link.click()` threw in a page that wrapped the inherited method](bug-1864-link-wrapper-recursion.md)
- [Bug 1880: new rules between histories made intact nodes yield (also 1882 to 1884)](bug-1880-intact-publisher-yields.md)
- [Bug 1881: after a cold start, late workers wait for a large update](bug-1881-late-workers-skip-cold-start-jump.md)
- [Bug 1900: a push missed a revoked machine that the other site names differently (also 1905)](bug-1900-push-misses-host-with-other-name.md)
- [Bug 1901: a renewal before the push hid a revocation that had missed a key](bug-1901-renewal-hides-missed-revocation.md)
- [Bug 1902: a next publisher on a full disk did not invalidate the export](bug-1902-full-disk-hides-refill.md)
- [Bug 1903: Unicode spaces or angle brackets in a remark kept a withdrawn entry listed](bug-1903-space-in-remark-keeps-listing.md)
- [Bug 1904: a revocation missed a replaced key if two sites gave the hosts each other's names](bug-1904-exchanged-names-keep-earlier-key.md)
- [Bug 1920: a window that a `blob:` document opens has no opener for the extension (also 1921, 2266)](bug-1920-blob-opener-window.md)
- [Bug 1922: some links of a listed sandboxed popup kept their file](bug-1922-sandboxed-link-keeps-download.md)
- [Bug 1923: the document of a listed popup that had closed kept its download (also 2101)](bug-1923-closed-popup-document-keeps-download.md)
- [Bug 1924: a listed popup that clears its opener's name loads a document there without a warning](bug-1924-cleared-name-document.md)
- [Bug 2000: intact stores abandoned a confirmed version for old disks with higher numbers](bug-2000-intact-stores-yield-to-old-disks.md)
- [Bug 2001: a lost version's manifest blocked a frontend's prefilter deltas](bug-2001-lost-manifest-blocks-lane-deltas.md)
- [Bug 2002: `status` let a frontend stop while slots were in flight only there](bug-2002-approved-restart-loses-slots.md)
- [Bug 2020: a client that needs endpoints loses both operators when it follows an offered directory](bug-2020-offered-directory-lacks-endpoints.md)
- [Bug 2021: retries of a small damaged delta exhaust an unused budget](bug-2021-small-damaged-delta-exhausts-budget.md)
- [Bug 2022: Safe Browsing v5 answered a long search of Google's Python client with 404](bug-2022-method-override-is-rejected.md)
- [Bug 2023: an agent without links noticed no change of network](bug-2023-agent-without-links-misses-network-change.md)
- [Bug 2024: a listed download stays if the last incognito window closes before the verdict](bug-2024-closed-incognito-window.md)
- [Bug 2025: a redirect within a domain or range of `NO_PROXY` goes to the proxy](bug-2025-no-proxy-ignores-redirect-target.md)
- [Bug 2026: a client that has begun a damaged snapshot ignores a newer, intact one](bug-2026-damaged-snapshot-hides-newer-one.md)
- [Bug 2027: "Resume" fetched a URL that had been listed since the first attempt, without a check](bug-2027-resumed-download-uses-old-verdict.md)
- [Bug 2040: a line break or bullet before a threat cancelled a listing](bug-2040-threat-after-line-break.md)
- [Bug 2041: a replaced address misled the check for missed keys (also 2042)](bug-2041-replaced-address-misleads-push.md)
- [Bug 2043: an unused site took the export for a later generation](bug-2043-export-marks-unused-generation.md)
- [Bug 2044: two returning disks of different histories stop a restore](bug-2044-two-histories-block-restore.md)
- [Bug 2045: a generation on another host was seeded, and got no later change](bug-2045-next-publisher-elsewhere-misses-changes.md)
- [Bug 2046: a push skipped another generation's invalid `site.toml`](bug-2046-push-ignores-invalid-site-file.md)
- [Bug 2100: the report of a navigation that never started got an unlisted page's file deleted](bug-2100-stale-navigation-report.md)
- [Bug 2120: an export for generation 3 marked the unseeded site of generation 2](bug-2120-export-ends-forwarding-to-later-generation.md)
- [Bug 2121: an export under a strict umask failed every later change](bug-2121-export-umask-stops-forwarding.md)
- [Bug 2140: without a feed, `feeds reset` removed the first list](bug-2140-reset-without-feeds-removes-first-list.md)
- [Bug 2141: `allow HOST` searched a file that was not imported](bug-2141-allow-searches-file-that-is-not-imported.md)
- [Bug 2142: `URL,SOCIAL_ENGINEERING` in a plain list left the URL unlisted](bug-2142-threat-type-label-leaves-url-unlisted.md)
- [Bug 2143: `phishing (not malware)` withdrew its row](bug-2143-negation-of-other-threat-withdraws-row.md)
- [Bug 2200: revocations compared a key with its host's present address (also 2201 to 2204)](bug-2200-ledger-lacks-addresses.md)
- [Bug 2205: a site that returned to its host accepted an export from before its removal](bug-2205-returning-site-accepts-old-export.md)
- [Bug 2206: one old disk stops the refill of three empty ones](bug-2206-one-old-disk-blocks-refill.md)
- [Bug 2220: `no malware, phishing or spam` did not withdraw its entry](bug-2220-negated-enumeration-keeps-listing.md)
- [Bug 2221: a held file confirmed itself when it was parsed again](bug-2221-held-file-confirms-itself.md)
- [Bug 2222: one late `non-delivery scam` refused the whole feed](bug-2222-negated-other-word-refuses-feed.md)
- [Bug 2223: `allow HOST` failed for a feed that grows every few seconds](bug-2223-allow-fails-for-growing-feed.md)
- [Bug 2224: a failover moved the forwarding to an unused generation](bug-2224-standby-forwards-to-unused-generation.md)
- [Bug 2240: a multipath route looked like a constant change of network](bug-2240-multipath-route-cancels-downloads.md)
- [Bug 2241: one operator could mark a device with a host name, and recognize it on its next network](bug-2241-offered-endpoint-outlasts-links.md)
- [Bug 2242: a mirror's brief failure discarded a begun snapshot](bug-2242-brief-failure-discards-begun-snapshot.md)
- [Bug 2260: an inferred opener got an unrelated page's file deleted (also 2261, 2262)](bug-2260-inferred-opener.md)
- [Bug 2263: a page could cancel the timer that discards its clicks](bug-2263-cleared-click-timer.md)
- [Bug 2264: a sandboxed popup keeps its link's file if a listener clicks another link](bug-2264-nested-click-keeps-download.md)
- [Bug 2265: a listed page keeps any unreported `data:` file that starts like a PNG image](bug-2265-png-prefix-keeps-download.md)
- [Bug 2280: `https://a.test/my payload` also listed `a.test/my`](bug-2280-word-of-path-read-as-label.md)
- [Bug 2300: a signature hides a missed key of a host that has moved (open; also 2301, 2305)](bug-2300-moved-host-hides-missed-revocation.md)
- [Bug 2302: `init seed` found no old publisher beside a linked site (also 2303, 2304)](bug-2302-linked-site-finds-no-publisher.md)
- [Bug 2340: a multipath host keeps its links when its other uplink changes](bug-2340-multipath-uplink-keeps-links.md)
- [Bug 2341: a cut download confirmed an equal one after a change of settings](bug-2341-held-download-confirms-itself.md)
- [Bug 2342: `init seed` accepts an old export if `--dir` names the target of a linked site](bug-2342-link-target-accepts-old-export.md)
- [Bug 2343: `allow HOST` misses a narrower entry if two downloads overlap its searches](bug-2343-allow-searches-two-partial-downloads.md)
