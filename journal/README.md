# Journal

Each entry records one design decision: the problem, the options with their numbers, what failed, and the choice. Entries describe their own time; the [manual](../README.md#documentation) describes the present.
A bug file is listed under the decision that it concerns, or under the one that replaced its mechanism. A new bug goes into the decision's entry.

## The scan

- [The DPF: a half-tree with 1,024-row leaves](dpf-half-tree.md)
- [The innermost loop of each backend](scan-register-tiles.md)
- [Loop order, prefetching and threads](scan-memory.md)
- [Where the time goes on narrow rows](scan-narrow-rows.md)
- [Using the execution ports that GFNI leaves idle](scan-overlap.md)
- [Strassen's algorithm in the scan](scan-strassen.md)
- [A second level of Strassen's algorithm](scan-outer-level.md)
- [Whole rows on all cores](scan-panels.md)
- [Three key vectors, and the table as streams](scan-streams.md)
- [The scan on all cores](scan-all-cores.md)
- [One table for all versions](scan-overlays.md)
- [The phases of a scan with several versions](scan-phases.md)
- [Stored sums](stored-sums.md)
- [Batch size against wait](batch-size.md)

## The table and the prefilter

- [Cuckoo placement and updates](table-placement.md)
- [Merkle hash function](table-merkle-hash.md)
- [Two, four or eight records per row](records-per-row.md)
- [Striped slots](striped-slots.md)
- [Exceptions, and the threat type in the prefilter](exceptions-and-threat-types.md)
- [Prefilter encoding](prefilter-encoding.md)
- [A prefilter that names the sub-table](prefilter-located.md)
- [URLs as Chromium reads them, and text that is not a URL](url-parsing.md)

## Frontends and workers

- [Erasure coding, replication or no redundancy; the choice of k, m and partitions](erasure-coding.md)
- [The pool of whole-table workers](worker-pool.md)
  - Bugs: [503](bug-503-delayed-pool-worker.md), [612](bug-612-paused-worker-costs-slots.md)
- [The pool near its limit](pool-capacity.md)
- [Moving a slow worker's keys](slow-workers.md)
  - Bugs: [3530](bug-3530-dead-worker-counts-as-spare.md), [3531](bug-3531-late-requests-are-dropped.md), [3532](bug-3532-clients-share-priorities.md)
- [A pool that changes by one machine, and workers without updates](pool-membership.md)
- [A worker's table through versions, restarts and bit flips](worker-table.md)
  - Bugs: [117](bug-117-worker-foreign-data.md), [706](bug-706-coded-worker-bit-flip.md)
- [Large updates under load](large-updates.md)
- [How a worker holds several versions](worker-versions.md)
  - Bugs: [3510](bug-3510-worker-keeps-memory.md)
- [Compact patches](compact-patches.md)
- Seeds that fail: bugs [3570](bug-3570-four-failing-seeds.md) and [3571](bug-3571-refusals-after-restart-in-slow-transfers.md)
- Coded cells in overload and their CPU time: bugs [3540](bug-3540-coded-cells-collapse.md) and [3541](bug-3541-cpu-time-of-coded-profiles.md)
- [A slot that survives the network](located-slots.md)
- [One or two frontends per client](frontends-per-client.md)
- [Clients keep their own schedule, and frontends place them](schedules.md)
- [Admission without agreement between frontends](admission.md)
- [An admitted client can slow only itself](client-isolation.md)
  - Bugs: [412](bug-412-client-and-directory-abuse.md), [516](bug-516-reordered-requests.md), [609](bug-609-two-requests-in-one-batch.md),
    [1360](bug-1360-address-hash-collision.md)
- [A group that responds but does not serve](failing-groups.md)
  - Bugs: [509](bug-509-refusing-group.md), [764](bug-764-clients-leave-serving-group.md), [842](bug-842-client-stays-in-lagging-group.md)
- [The loss of a group, a zone or an operator's frontends](group-and-zone-loss.md)
- [Returning from an outage](outage-recovery.md)
  - Bugs: [510](bug-510-first-request-dropped.md), [511](bug-511-recovery-in-bursts.md)
- [A member that has lost its leases](lease-recovery.md)
  - Bugs: [3350](bug-3350-restart-evicts-shared-address.md), [3351](bug-3351-returning-frontend-displaces-clients.md), [3352](bug-3352-drain-with-dead-member.md),
    [3354](bug-3354-weights-exceed-links.md), [3355](bug-3355-surplus-leases-stay.md), [3356](bug-3356-resumed-frontend-displaces-answers.md),
    [3357](bug-3357-added-worker-removes-spare.md)

## Links

- [CPU time and memory of link cryptography](link-cryptography.md)
- [Where a handshake travels](link-handshake.md)
  - Bugs: [406](bug-406-frontend-failure-doubles-traffic.md), [409](bug-409-traffic-under-faults.md), [410](bug-410-exceptions-to-constant-traffic.md),
    [601](bug-601-two-traffic-seeds.md)
- [How a lane chooses what to send](link-lane.md)
- [Paced links](paced-links.md)
- [The UDP driver: batching, wake-ups and priorities](runtime-driver.md)
- [What moves a client's send times](send-times.md)
- [The slot rate of a frontend and of a worker's links](link-throughput.md)
- [A fleet client's bytes](client-bytes.md)
- [What survives a change of network](link-identity.md)
  - Bugs: [403](bug-403-statement-marks-device.md), [407](bug-407-network-change-missed.md), [847](bug-847-withheld-version-marks-device.md),
    [904](bug-904-publisher-statement-marks-device.md), [1241](bug-1241-nat-address-pool.md), [2240](bug-2240-multipath-route-cancels-downloads.md),
    [2340](bug-2340-multipath-uplink-keeps-links.md)
- [A second transport](stream-transport.md)
  - Bugs: [408](bug-408-proxy-bypassed.md), [501](bug-501-stream-agent-never-recovers.md), [505](bug-505-reply-address.md),
    [515](bug-515-stream-proxy-settings.md), [521](bug-521-streams-stay-open.md), [761](bug-761-group-change-on-streams.md),
    [903](bug-903-no-proxy-ranges-ignored.md), [2025](bug-2025-no-proxy-ignores-redirect-target.md)
- [A change of the link profile](link-profile-change.md)

## The client

- [One connection in the client](client-connection.md)
  - It replaced the client's candidate and previous connections. Bugs of that design:
    [106](bug-106-configuration-after-restore.md), [512](bug-512-update-config-deadlock.md), [513](bug-513-refusals-during-moves.md),
    [517](bug-517-shared-store-loses-snapshot.md), [522](bug-522-cancellation-and-retry-after.md), [725](bug-725-takeover-without-links.md),
    [765](bug-765-previous-connection-answers-older-version.md), [865](bug-865-reversed-move-reverts-prefilter.md), [868](bug-868-previous-connection-stores-older-prefilter.md),
    [983](bug-983-reversed-move-to-unreachable-generation.md), [1045](bug-1045-reversed-move-to-failing-generation.md)
- [Keeping demand away from the sending thread](client-queue.md)
  - Bugs: [211](bug-211-more-matches-than-slots.md), [405](bug-405-demand-delays-requests.md), [514](bug-514-accepted-checks-time-out.md),
    [607](bug-607-hold-ends-early.md), [763](bug-763-many-matches-time-out.md), [843](bug-843-new-version-times-out-accepted-check.md),
    [902](bug-902-cancellation-hits-blocking-check.md), [981](bug-981-new-version-suspends-round-robin.md), [982](bug-982-cached-records-hide-specific-record.md),
    [984](bug-984-repeated-lookup-queues-last.md)
- [The client's CPU time and memory](client-cpu.md)
- [A client without polling, on any system and network](client-portability.md)
- [Consulting the prefilter before the queue](prefilter-of-any-age.md)
  - Bugs: [201](bug-201-prefilter-ahead-of-slots.md), [202](bug-202-retired-prefilter.md)
- [A memory-mapped prefilter, and downloads in the library](client-state-directory.md)
  - Bugs: [210](bug-210-damaged-prefilter-block.md), [731](bug-731-deleted-snapshot.md), [762](bug-762-repair-installs-older-prefilter.md),
    [851](bug-851-repair-in-outage-installs-older-prefilter.md), [1243](bug-1243-stalled-write-stays-protected.md)
- [Reading the prefilter without blocking a check](prefilter-reads.md)
  - Bugs: [845](bug-845-stalled-disk-hangs-checks.md), [1242](bug-1242-stalled-read-hangs-checks.md), [1841](bug-1841-read-thread-warns-of-unlisted-urls.md)
- [Immutable prefilter files behind a signed pointer](prefilter-downloads.md)
  - Bugs: [207](bug-207-updates-without-links.md), [402](bug-402-prefilter-without-receipts.md), [502](bug-502-web-server-cannot-read-filters.md),
    [702](bug-702-damaged-prefilter-file.md), [707](bug-707-clock-step-removes-deltas.md), [862](bug-862-frozen-mirror-restarts-catch-up.md),
    [863](bug-863-frozen-mirrors-count-as-clock-skew.md), [864](bug-864-retry-after-hides-frozen-mirror.md), [1200](bug-1200-publisher-crash-leaves-no-prefilter.md),
    [1480](bug-1480-new-links-abandon-prefilter-version.md), [2023](bug-2023-agent-without-links-misses-network-change.md)
- [A planner and a backoff for each file, instead of a download budget](download-planner.md)
  - It replaced the download budget and stored directories. Bugs of that design:
    [504](bug-504-download-budget.md), [861](bug-861-late-mirror-exhausts-budget.md), [866](bug-866-updates-postpone-snapshot.md),
    [867](bug-867-damaged-delta-exhausts-budget.md), [905](bug-905-stored-directory-marks-device.md), [1481](bug-1481-old-client-file-refuses-checks.md),
    [1482](bug-1482-retired-frontend-holds-new-links.md), [1627](bug-1627-damaged-delta-after-snapshot.md), [1840](bug-1840-missing-delta-causes-snapshot.md),
    [2020](bug-2020-offered-directory-lacks-endpoints.md), [2021](bug-2021-small-damaged-delta-exhausts-budget.md), [2026](bug-2026-damaged-snapshot-hides-newer-one.md),
    [2241](bug-2241-offered-endpoint-outlasts-links.md), [2242](bug-2242-brief-failure-discards-begun-snapshot.md)
- [The protection state, silent operators and the mode without links](protection-state.md)
- [The agent states what its prefilter has shown](agent-states-prefilter.md)
  - Bugs: [3200](bug-3200-stream-client-panics-after-depth-change.md), [3201](bug-3201-registration-hides-installed-host.md), [3202](bug-3202-extension-infers-prefilter-state.md),
    [3203](bug-3203-hold-causes-http-fallback.md), [3206](bug-3206-proceed-leaves-private-window.md), [3208](bug-3208-browser-process-requests.md),
    [3209](bug-3209-frame-route-is-not-checked.md), [3210](bug-3210-saved-link-has-no-warning.md), [3211](bug-3211-warning-outlasts-delisting.md),
    [3212](bug-3212-badge-is-not-on-toolbar.md), [3213](bug-3213-installation-changes-policy-owner.md), [3214](bug-3214-warning-buttons-have-no-effect.md),
    [3215](bug-3215-readable-tls-key-is-accepted.md), [3216](bug-3216-resumed-download-is-not-held.md), [3217](bug-3217-restart-releases-requests.md),
    [3218](bug-3218-floods-and-slow-browsers.md), [3400](bug-3400-fallback-sends-strict-cookies.md), [3401](bug-3401-held-redirect-causes-http-fallback.md),
    [3402](bug-3402-held-link-is-sent-twice.md)

## The agent and the extension

- [Holding requests](holding-requests.md)
  - It replaced warnings after the load, and the attribution of downloads to pages ([The extension's transport and its warning page](browser-extension.md)). Bugs of that design:
    [203](bug-203-page-cancels-warning.md), [204](bug-204-unchecked-navigations.md), [205](bug-205-listed-download-stays.md),
    [208](bug-208-suspected-page-runs.md), [722](bug-722-browser-exit-keeps-download.md), [723](bug-723-prerendered-redirect.md),
    [724](bug-724-popup-not-covered.md), [726](bug-726-download-in-new-tab.md), [727](bug-727-https-fallback-drops-verdict.md),
    [728](bug-728-https-upgrade-keeps-download.md), [729](bug-729-go-back-uncovers-page.md), [730](bug-730-late-service-worker.md),
    [734](bug-734-sandboxed-page-starves-tabs.md), [735](bug-735-proceed-without-https.md), [821](bug-821-unrelated-download-is-deleted.md),
    [822](bug-822-proceed-deletes-blob-download.md), [823](bug-823-false-match-pdf.md), [824](bug-824-indirect-download-is-kept.md),
    [825](bug-825-replace-state-replaces-page.md), [827](bug-827-ambiguous-download-is-kept.md), [941](bug-941-reused-file-name.md),
    [942](bug-942-blob-document-keeps-download.md), [943](bug-943-written-window-outlasts-warning.md), [944](bug-944-restored-page-download.md),
    [945](bug-945-named-target-download.md), [946](bug-946-download-reports-stall-browser.md), [947](bug-947-evicted-report-keeps-download.md),
    [1041](bug-1041-named-target-blob-download.md), [1042](bug-1042-blob-history-loses-verdict.md), [1043](bug-1043-navigated-tab-escapes-verdict.md),
    [1044](bug-1044-frame-referrer-keeps-download.md), [1046](bug-1046-blob-navigation-keeps-download.md), [1047](bug-1047-frame-reports-stall-browser.md),
    [1121](bug-1121-unlisted-empty-document-gets-warning.md), [1122](bug-1122-two-listed-pages-keep-download.md), [1123](bug-1123-shared-frame-origin-keeps-download.md),
    [1124](bug-1124-own-window-keeps-download.md), [1340](bug-1340-empty-document-keeps-download.md), [1341](bug-1341-extension-suite-hangs.md),
    [1460](bug-1460-opener-frame-keeps-download.md), [1461](bug-1461-named-empty-window-download.md), [1462](bug-1462-former-opener-stays-candidate.md),
    [1463](bug-1463-listed-page-frame-replaces-document.md), [1464](bug-1464-blob-in-reachable-window.md), [1520](bug-1520-middle-tab-disconnects-windows.md),
    [1521](bug-1521-listed-page-frame-keeps-download.md), [1526](bug-1526-later-opener-page-replaces-document.md), [1527](bug-1527-written-window-hides-name.md),
    [1620](bug-1620-resumed-download.md), [1621](bug-1621-idle-worker-ends-retry.md), [1622](bug-1622-idle-worker-drops-page-check.md),
    [1623](bug-1623-retried-download.md), [1625](bug-1625-resumed-download-redirect.md), [1626](bug-1626-erased-download-is-kept.md),
    [1740](bug-1740-cleared-opener-download.md), [1741](bug-1741-loading-window-download.md), [1742](bug-1742-unknown-initiator-download.md),
    [1743](bug-1743-unobserved-page-download.md), [1860](bug-1860-sandboxed-popup-keeps-download.md), [1861](bug-1861-closed-popup-document.md),
    [1862](bug-1862-retried-redirect-download.md), [1863](bug-1863-cleared-opener-popup-warning.md), [1864](bug-1864-link-wrapper-recursion.md),
    [1920](bug-1920-blob-opener-window.md), [1922](bug-1922-sandboxed-link-keeps-download.md), [1923](bug-1923-closed-popup-document-keeps-download.md),
    [1924](bug-1924-cleared-name-document.md), [2024](bug-2024-closed-incognito-window.md), [2027](bug-2027-resumed-download-uses-old-verdict.md),
    [2100](bug-2100-stale-navigation-report.md), [2260](bug-2260-inferred-opener.md), [2263](bug-2263-cleared-click-timer.md),
    [2264](bug-2264-nested-click-keeps-download.md), [2265](bug-2265-png-prefix-keeps-download.md)
- [Long inputs through each interface](browser-batches.md)
  - Bugs: [732](bug-732-check-reconnects.md), [871](bug-871-check-hides-suspected-column.md), [901](bug-901-long-batch-returns-stale-answers.md),
    [1244](bug-1244-check-prints-expired-answer.md), [1422](bug-1422-paused-check-repeats-serially.md)
- [The Safe Browsing API and real clients](safe-browsing-clients.md)
  - Bugs: [206](bug-206-safe-browsing-v5-inputs.md), [209](bug-209-safe-browsing-port.md), [733](bug-733-safe-browsing-v4-values.md),
    [870](bug-870-misplaced-entries-look-safe.md), [2022](bug-2022-method-override-is-rejected.md)
- [Safe Browsing callers, timeouts and threat types](safe-browsing-callers.md)
  - Bugs: [721](bug-721-refusal-hides-suspected-url.md), [826](bug-826-api-keys-fill-queue.md), [869](bug-869-repeated-check-never-finishes.md),
    [1342](bug-1342-burst-evicts-kept-alive-connection.md), [1524](bug-1524-new-connection-evicted-first.md)
- [Paths that servers read differently](path-readings.md)
  - Bugs: [3250](bug-3250-path-readings.md), [3251](bug-3251-pipelined-long-query.md), [3252](bug-3252-long-url-memory.md),
    [3253](bug-3253-limits-applied-to-commands.md), [3254](bug-3254-check-keeps-read-timeout.md), [3255](bug-3255-slow-mirror.md),
    [3256](bug-3256-quadratic-cancellation.md), [3257](bug-3257-idle-streams.md), [3258](bug-3258-wall-clock-in-outage.md),
    [3259](bug-3259-discarded-snapshot.md), [3260](bug-3260-nowait-read-blocks.md), [3261](bug-3261-version-change-wastes-slot.md),
    [3262](bug-3262-details-in-overload.md), [3436](bug-3436-exception-counts-as-false-match.md), [3437](bug-3437-slow-mirror-kept-after-failure.md)

## Versions

- [Agreement between two operators](versions-agreement.md)
  - Bugs: [705](bug-705-losing-proposal-stalls-store.md)
- [The election of a publisher](publisher-election.md)
  - It replaced the takeover by a manually started standby. Bugs of that design:
    [508](bug-508-dead-store-beside-standby.md), [518](bug-518-earlier-publisher-fences-standby.md), [844](bug-844-concurrent-publisher-starts.md)
- [Old disks, false reports and stolen keys](versions-recovery.md)
  - Bugs: [1108](bug-1108-first-version-waits-for-dead-store.md)
- [Freshness without trusting a disk](versions-freshness.md)
  - Bugs: [111](bug-111-expired-version-returns.md), [703](bug-703-lagging-store-evicts-live-versions.md)
- [More versions, and fewer waits after a restart](versions-window.md)
  - Bugs: [1201](bug-1201-rebuild-retires-version-in-use.md)
- [Storing and moving the history](versions-history.md)
  - Bugs: [103](bug-103-outdated-export.md), [107](bug-107-disk-replacement.md), [108](bug-108-pruning-by-one-clock.md),
    [114](bug-114-damaged-seed.md), [507](bug-507-temporary-faults.md), [701](bug-701-damaged-record-hides-removal.md),
    [704](bug-704-lagging-sibling-blocks-backfill.md), [708](bug-708-read-only-publisher-disk.md), [846](bug-846-io-error-at-start.md),
    [1646](bug-1646-paused-node-exports-old-version.md), [1647](bug-1647-immediate-export-omits-version.md)
- [A restore is declared](versions-declared-restores.md)
  - It replaced restores that nodes inferred from clocks and jumps of the version number. Bugs of that design:
    [101](bug-101-returning-disk.md), [102](bug-102-restore-skips-seed.md), [104](bug-104-reused-version-numbers.md),
    [105](bug-105-stale-frontends-and-mirrors.md), [610](bug-610-skipped-proposal-stays.md), [781](bug-781-restore-from-first-seed.md),
    [783](bug-783-copied-disks-reuse-number.md), [784](bug-784-restore-needs-all-stores.md), [785](bug-785-old-quorums-displace-restored-history.md),
    [889](bug-889-late-workers-reuse-number.md), [961](bug-961-cold-start-abandons-publisher.md), [962](bug-962-abandoned-seed-restarts-store.md),
    [963](bug-963-standby-exits-after-cold-start.md), [1021](bug-1021-completed-proposal-hides-restore.md), [1022](bug-1022-late-survivor-stops-restore.md),
    [1085](bug-1085-staged-first-version-hides-restore.md), [1300](bug-1300-restarted-signers-split-history.md), [1440](bug-1440-cold-start-expires-prefilter.md),
    [1442](bug-1442-cold-start-waits-for-large-update.md), [1443](bug-1443-old-disk-blocks-interrupted-restore.md), [1600](bug-1600-disk-before-jump-blocks-restore.md),
    [1801](bug-1801-seed-clock-repeats-restore-number.md), [1880](bug-1880-intact-publisher-yields.md), [1881](bug-1881-late-workers-skip-cold-start-jump.md),
    [2000](bug-2000-intact-stores-yield-to-old-disks.md), [2001](bug-2001-lost-manifest-blocks-lane-deltas.md), [2044](bug-2044-two-histories-block-restore.md),
    [2206](bug-2206-one-old-disk-blocks-refill.md)
- [One deployment, and the upgrade to 0.3.0](one-deployment.md)
  - It replaced the second generation ([Moving an agent to a second generation](operations-generations.md)). Bugs of that design:
    [109](bug-109-truncated-export.md), [110](bug-110-changes-after-export.md), [113](bug-113-push-overwrites-generation.md),
    [115](bug-115-configure-breaks-old-nodes.md), [401](bug-401-revoked-key-in-other-generation.md), [748](bug-748-export-and-feed-state-differ.md),
    [752](bug-752-shared-filter-directory.md), [754](bug-754-retired-generation-keys.md), [801](bug-801-next-generation-blocks-commands.md),
    [804](bug-804-forwarded-accept-removes-feed.md), [805](bug-805-next-generation-undoes-rollback.md), [884](bug-884-rollback-empties-larger-generation.md),
    [887](bug-887-accept-without-feed-directory.md), [964](bug-964-push-fails-after-retirement.md), [1001](bug-1001-accept-entry-skips-old-generation.md),
    [1002](bug-1002-forwarded-rollback-relists-entries.md), [1061](bug-1061-refused-feed-stops-forwarded-allow.md), [1062](bug-1062-replaced-publisher-host-skips-forwarding.md),
    [1063](bug-1063-allow-omits-entries-of-next-generation.md), [1066](bug-1066-forwarded-rollback-unlists-restored-entries.md), [1067](bug-1067-repeated-rollback-splits-generations.md),
    [1107](bug-1107-undone-rollback-unlists-next-feed.md), [1225](bug-1225-early-export-skips-forwarding.md), [1404](bug-1404-failed-export-admits-early-export.md),
    [1405](bug-1405-leading-standby-cannot-seed.md), [1441](bug-1441-cold-start-removes-legacy-deltas.md), [1500](bug-1500-abandoned-export-seeds-generation.md),
    [1640](bug-1640-recreated-generation-reuses-numbers.md), [1641](bug-1641-unseeded-site-ends-forwarding.md), [1645](bug-1645-reused-export-seeds-generation.md),
    [1803](bug-1803-export-before-refill-seeds-generation.md), [1824](bug-1824-export-rejects-node-of-0.2.0.md), [1902](bug-1902-full-disk-hides-refill.md),
    [2043](bug-2043-export-marks-unused-generation.md), [2045](bug-2045-next-publisher-elsewhere-misses-changes.md), [2120](bug-2120-export-ends-forwarding-to-later-generation.md),
    [2121](bug-2121-export-umask-stops-forwarding.md), [2205](bug-2205-returning-site-accepts-old-export.md), [2224](bug-2224-standby-forwards-to-unused-generation.md),
    [2302](bug-2302-linked-site-finds-no-publisher.md), [2342](bug-2342-link-target-accepts-old-export.md)
- [Resizing a running deployment](resize.md)
- [The formats of 0.3.0](formats-0.3.0.md)
- [Table transfers that outlast the freshness bound](table-transfers.md)
  - Bugs: [3300](bug-3300-resize-after-update.md), [3301](bug-3301-limit-during-resize.md), [3302](bug-3302-restart-during-resize.md),
    [3303](bug-3303-empty-worker-starves.md), [3304](bug-3304-staged-resize-evicts-table.md), [3305](bug-3305-unbounded-memory.md),
    [3306](bug-3306-half-of-a-pool.md), [3307](bug-3307-early-retirement.md), [3308](bug-3308-restart-downloads-replaced-table.md),
    [3309](bug-3309-narrow-lanes.md), [3310](bug-3310-rotation-during-resize.md), [3311](bug-3311-waits-for-a-lagging-minority.md),
    [3312](bug-3312-partial-lane-reload.md)
- [When a replica is current, and who may depose a leader](current-replicas.md)
  - Bugs: [3150](bug-3150-lapsed-command-takes-effect.md), [3151](bug-3151-standby-write-strands-store.md), [3152](bug-3152-needed-publisher-is-safe-to-stop.md),
    [3153](bug-3153-isolated-store-counts-as-quorum.md), [3154](bug-3154-isolated-leader-answers.md), [3155](bug-3155-paused-store-reports-rollback.md),
    [3156](bug-3156-stalled-reads-stop-publisher.md), [3157](bug-3157-standby-status-hides-faults.md), [3158](bug-3158-command-blocks-at-isolated-leader.md),
    [3159](bug-3159-restarted-store-needs-other-operator.md), [3160](bug-3160-store-without-cell-links-counts.md)

## Feeds

- [Feed import](feed-import.md)
  - Bugs: [744](bug-744-defanged-path.md)
- [Declared columns, exact entries and STIX](declared-columns.md)
  - It replaced the interpretation of remarks and times in rows ([Stating a feed's columns instead of guessing them](feed-tables.md)). Bugs of that design:
    [308](bug-308-misread-lines.md), [314](bug-314-withdrawals-and-skipped-hosts.md), [315](bug-315-type-names-and-headers.md),
    [806](bug-806-user-id-read-as-time.md), [883](bug-883-fragment-identifier.md), [885](bug-885-older-listing-cancels-withdrawal.md),
    [886](bug-886-withdrawing-remark.md), [1006](bug-1006-unordered-time-cancels-withdrawal.md), [1007](bug-1007-longer-withdrawing-remark.md),
    [1082](bug-1082-ambiguous-clause-unlists-row.md), [1105](bug-1105-withdrawing-clause-cancels-no-row.md), [1106](bug-1106-late-ambiguous-clause.md),
    [1141](bug-1141-parenthesized-remark-unlists-row.md), [1145](bug-1145-negated-remark-cancels-no-row.md), [1220](bug-1220-removal-with-remark-is-listed.md),
    [1221](bug-1221-denied-withdrawal-unlists-row.md), [1400](bug-1400-reasoned-withdrawal-cancels-no-row.md), [1401](bug-1401-removal-as-false-positive-is-listed.md),
    [1406](bug-1406-bulk-time-unlists-relisted-entry.md), [1501](bug-1501-threat-after-negation.md), [1505](bug-1505-bulk-import-times.md),
    [1522](bug-1522-threat-after-other-conjunction.md), [1624](bug-1624-threat-after-punctuation.md), [1800](bug-1800-punctuation-in-remark-keeps-listing.md),
    [1903](bug-1903-space-in-remark-keeps-listing.md), [2040](bug-2040-threat-after-line-break.md), [2142](bug-2142-threat-type-label-leaves-url-unlisted.md),
    [2143](bug-2143-negation-of-other-threat-withdraws-row.md), [2220](bug-2220-negated-enumeration-keeps-listing.md), [2222](bug-2222-negated-other-word-refuses-feed.md),
    [2280](bug-2280-word-of-path-read-as-label.md)
- [Declared files, and the text of entries](declared-files-and-entry-text.md)
  - It replaced guesses about whether a file is whole, and the search of feed files by `allow` ([One guard for the list, and one version for all waiting changes](list-guard.md)). Bugs of that design:
    [303](bug-303-damaged-file-empties-feed.md), [304](bug-304-guard-skipped.md), [305](bug-305-old-copies.md),
    [306](bug-306-cut-at-line-end.md), [307](bug-307-allow-leaves-url-listed.md), [312](bug-312-good-files-stay-truncated.md),
    [746](bug-746-gzip-cut-between-members.md), [747](bug-747-saved-time-moves-backwards.md), [802](bug-802-older-file-undoes-held-file.md),
    [803](bug-803-overlapping-file-hides-cut.md), [881](bug-881-complete-download-is-outdated.md), [893](bug-893-several-files-refuse-small-fall.md),
    [1003](bug-1003-allow-misses-refused-feed.md), [1004](bug-1004-complete-download-stays-outdated.md), [1065](bug-1065-invalid-settings-hide-narrower-entries.md),
    [1081](bug-1081-old-copy-of-held-file.md), [1083](bug-1083-unchanged-download-stays-outdated.md), [1084](bug-1084-upgrade-outdates-download.md),
    [1104](bug-1104-rounded-time-relists-entries.md), [1146](bug-1146-later-copy-time-relists-entries.md), [1223](bug-1223-upgrade-applies-truncated-feed.md),
    [1224](bug-1224-allow-misses-missing-feed.md), [1402](bug-1402-upgrade-applies-old-copy.md), [1403](bug-1403-upgrade-forgets-feed-trailer.md),
    [1802](bug-1802-rollback-of-removed-feed-blocks-allow.md), [2141](bug-2141-allow-searches-file-that-is-not-imported.md), [2221](bug-2221-held-file-confirms-itself.md),
    [2223](bug-2223-allow-fails-for-growing-feed.md), [2341](bug-2341-held-download-confirms-itself.md), [2343](bug-2343-allow-searches-two-partial-downloads.md)
- [Feeds after a takeover, and stalled disks](feeds-after-takeover.md)
- [Where the state of the feeds lives](feed-state.md)
  - Bugs: [301](bug-301-manual-changes-lost.md), [302](bug-302-withdrawals-never-apply.md), [309](bug-309-temporary-file-becomes-feed.md),
    [311](bug-311-one-feed-stops-others.md), [745](bug-745-reserved-hash.md), [1005](bug-1005-repeated-allow-remove-ends-delete.md),
    [2140](bug-2140-reset-without-feeds-removes-first-list.md)
- [Removing a false positive](false-positive-removal.md)
  - Bugs: [313](bug-313-popular-sites-file.md), [882](bug-882-allow-leaves-literal-url.md), [892](bug-892-popular-site-line.md)
- [One decision per entry, and one below it](decision-layers.md)
  - Bugs: [3000](bug-3000-feed-rollback-ignores-overrides.md), [3001](bug-3001-rollback-misses-pending-changes.md), [3002](bug-3002-expiring-decision-ends-permanent-one.md),
    [3003](bug-3003-allowed-url-with-encoded-delimiter.md), [3004](bug-3004-export-round-trip.md), [3005](bug-3005-update-leaves-false-positive-listed.md),
    [3006](bug-3006-full-list-blocks-all-expiries.md), [3007](bug-3007-rollback-hides-undone-decisions.md), [3008](bug-3008-rollback-outlasts-changed-report.md),
    [3009](bug-3009-clock-step-ends-decisions.md), [3010](bug-3010-upgrade-relists-allowed-fragment-url.md), [3011](bug-3011-upgrade-keeps-withdrawn-entries.md),
    [3012](bug-3012-published-indicator-outlasts-validity.md), [3013](bug-3013-publisher-lacks-rollback-target.md), [3430](bug-3430-withdrawal-deletes-too-much.md),
    [3431](bug-3431-update-ends-no-earlier-indicator.md)
- [The history of a feed's files](feed-history.md)
  - Bugs: [3050](bug-3050-interrupted-download-confirmed-by-304.md), [3051](bug-3051-downloaded-page-counts-as-whole-feed.md), [3052](bug-3052-invalid-settings-replicate-token.md),
    [3053](bug-3053-stalled-server-stops-other-downloads.md), [3054](bug-3054-download-interval-uses-wall-clock.md), [3055](bug-3055-feed-download-ignores-no-proxy.md),
    [3056](bug-3056-taxii-request-lacks-accept-header.md), [3057](bug-3057-encoded-download-is-never-whole.md), [3058](bug-3058-accept-applies-stale-download.md),
    [3059](bug-3059-takeover-stops-indicator-expiry.md), [3060](bug-3060-resize-at-standby-outdates-feed.md), [3061](bug-3061-lost-importer-outdates-feed.md),
    [3062](bug-3062-cut-at-line-end-removes-entries.md), [3063](bug-3063-old-copy-with-new-time.md), [3064](bug-3064-small-falls-not-summed.md),
    [3065](bug-3065-importers-starve-feed.md), [3070](bug-3070-defanged-dots.md), [3071](bug-3071-stix-hostname.md),
    [3072](bug-3072-stix-revocation-in-later-file.md), [3073](bug-3073-misp-domain-without-url.md), [3074](bug-3074-host-path-and-address.md),
    [3075](bug-3075-report-lists-references.md), [3076](bug-3076-adblock-rule-wider-than-entry.md), [3432](bug-3432-taxii-page-ignores-revocation.md),
    [3433](bug-3433-edit-after-whole-second-time.md), [3434](bug-3434-backslash-lists-other-host.md), [3435](bug-3435-stray-word-refuses-feed.md),
    [3550](bug-3550-backslash-after-scheme-lists-other-host.md), [3551](bug-3551-partial-file-ends-other-indicator.md)

## Keys and operations

- [Renewal, revocation and root rotation](key-lifecycle.md)
  - Bugs: [404](bug-404-revocation-not-applied.md), [504](bug-504-issue-time-beyond-delegation.md), [741](bug-741-replaced-publisher-stops-lookups.md),
    [743](bug-743-renewal-leaves-nodes-down.md), [753](bug-753-restart-undoes-revocation.md), [782](bug-782-restored-site-blocked.md),
    [841](bug-841-conflicting-root-hides-history.md), [848](bug-848-retired-root-gets-lookups.md), [849](bug-849-provisional-session-counts-as-silence.md),
    [850](bug-850-rekey-repeats-expired-delegation.md), [890](bug-890-directory-serial-reused.md), [922](bug-922-foreign-key-statements.md),
    [1064](bug-1064-stalled-push-blocks-revocation.md), [1240](bug-1240-unsaved-key-statement.md)
- [Revocation by key serial](key-serials.md)
  - It replaced the key ledger and revocation by host. Bugs of that design:
    [411](bug-411-sessions-outlive-keys.md), [742](bug-742-stolen-pending-key.md), [751](bug-751-replaced-machine-keys.md),
    [888](bug-888-second-replacement-revokes-new-keys.md), [891](bug-891-replaced-key-renewed.md), [921](bug-921-revocation-misses-moved-site.md),
    [1068](bug-1068-stolen-pending-key.md), [1069](bug-1069-restored-site-reverses-key-order.md), [1101](bug-1101-stolen-first-key.md),
    [1102](bug-1102-repeated-rotation-discards-key.md), [1103](bug-1103-renamed-host-blocks-renewal.md), [1142](bug-1142-rotation-keeps-signed-stolen-key.md),
    [1143](bug-1143-restored-site-with-renamed-host.md), [1144](bug-1144-repeated-rotation-during-signature.md), [1420](bug-1420-expired-stolen-key-is-renewed.md),
    [1421](bug-1421-restored-root-signs-stolen-request.md), [1423](bug-1423-pending-rotation-hides-renewal.md), [1424](bug-1424-renamed-host-keeps-stolen-key.md),
    [1502](bug-1502-renamed-rotated-host.md), [1503](bug-1503-wrong-clock-hides-key.md), [1504](bug-1504-damaged-ledger-blocks-revocation.md),
    [1523](bug-1523-revocation-hits-former-machine.md), [1525](bug-1525-twice-renamed-host.md), [1642](bug-1642-restored-root-misses-other-generation.md),
    [1643](bug-1643-damaged-statement-blocks-revocation.md), [1644](bug-1644-revoked-host-blocks-renewal.md), [1820](bug-1820-damaged-ledger-stops-forwarding.md),
    [1821](bug-1821-moved-host-keeps-stolen-key.md), [1822](bug-1822-revoked-request-blocks-renewal.md), [1823](bug-1823-restored-offline-machine-misses-generation.md),
    [1825](bug-1825-backup-site-widens-revocation.md), [1826](bug-1826-push-ignores-damaged-first-statement.md), [1900](bug-1900-push-misses-host-with-other-name.md),
    [1901](bug-1901-renewal-hides-missed-revocation.md), [1904](bug-1904-exchanged-names-keep-earlier-key.md), [2041](bug-2041-replaced-address-misleads-push.md),
    [2046](bug-2046-push-ignores-invalid-site-file.md), [2200](bug-2200-ledger-lacks-addresses.md), [2300](bug-2300-moved-host-hides-missed-revocation.md)
- [One site directory per party, and a manual that is its own test](operations-sites.md)
- [From a plan to a running deployment](operations-deployment.md)
  - Bugs: [520](bug-520-reload-ignores-settings.md), [611](bug-611-concurrent-pushes.md), [749](bug-749-second-run-breaks-site-file.md),
    [1222](bug-1222-start-during-seed-transfer.md), [1226](bug-1226-second-signature-empties-seed.md)
- [When a node is safe to stop](rolling-restart.md)
  - Bugs: [112](bug-112-unknown-counts-as-safe.md), [116](bug-116-rolling-restart-skips-publisher.md), [2002](bug-2002-approved-restart-loses-slots.md)
- [One alert for each fault](alerts.md)
  - Bugs: [506](bug-506-dead-and-stalled-threads.md), [519](bug-519-missing-alerts.md), [736](bug-736-canary-metric.md)
- [Planning a pool, and moving to it](pool-planning.md)
- [Sizing profile `small`, and pacing `check`](small-profile-sizing.md)
- [Blocks of the manual that stop at a failure](manual-blocks.md)
  - Bugs: [3100](bug-3100-backup-in-conflict.md), [3101](bug-3101-cancelled-restore.md), [3102](bug-3102-second-publisher-key.md),
    [3103](bug-3103-blocks-ignore-failures.md), [3104](bug-3104-retired-root-signed-profiles.md), [3105](bug-3105-reload-releases-statement.md),
    [3106](bug-3106-returning-store-ignores-restore.md), [3107](bug-3107-revoked-node-asks-for-reload.md), [3108](bug-3108-unconfirmed-export.md),
    [3109](bug-3109-seeded-store-never-joins.md), [3110](bug-3110-full-key-statement.md), [3111](bug-3111-stalled-host-hangs-commands.md),
    [3112](bug-3112-dead-frontend-blocks-drain.md), [3113](bug-3113-directory-precedes-cell.md), [3410](bug-3410-repeated-restore.md),
    [3411](bug-3411-full-statement-revoked-key.md), [3412](bug-3412-lost-host-blocks-drain.md), [3413](bug-3413-seed-of-abandoned-history.md)
- [Which waits after a restart can end](restart-waits.md)

## Tests, code and manual

- [The deterministic simulator](simulator.md)
- [The seed campaign of 0.3.0](seed-campaign-0.3.0.md)
- [Fuzzing the state machines](review-fuzzing.md)
- [The traffic audit: from packets to ticks](runtime-audit.md)
- [Load generator: sessions, time stamps and expected answers](load-generator.md)
  - Bugs: [310](bug-310-load-changes-real-list.md)
- [Checks that claimed more than they checked](check-exemptions.md)
  - Bugs: [602](bug-602-loosened-checks.md), [603](bug-603-checker-exemptions.md), [604](bug-604-untested-faults.md),
    [605](bug-605-mutations-miss-bugs.md), [606](bug-606-contradictions.md), [608](bug-608-observer-drops-request.md)
- [Design errors and the tests that exclude them](design-errors.md)
- [Overlapping the steps of CI](ci-phases.md)
- [One queue for CI](ci-queue.md)
- [One scenario harness, and the time of CI](one-harness.md)
- [Review of the structure, and a second reading of the dependencies](structure-review.md)
- [Crate boundaries, cycles and the size of the code](crate-boundaries.md)
- [A manual of half the size, and its caveats as test cases](manual.md)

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
- [The planned topology](planned-topology.md)
- [The gains of release 0.3.0](gains-0.3.0.md)
- [Large updates, refills and a resize at full size](full-size-runs.md)
- [The load that a pool holds through large updates, against dade355c](update-capacity.md)

## Independent checks

- [Independent check of the promises, on one machine](load-independent-check.md)
- [Independent check on separate machines](final-check.md)
- [Results of the runs on separate machines](final-check-results.md)
- [Independent review of the code](review-findings.md)
- [A walk-through as a new user](new-user-review.md)
- [Independent check of the changes since 0.2.0](promise-check.md)
- [Independent tests after a0def54](correctness-tests.md)
- [Second reading of changed tests and limits](test-changes.md)
- [An independent check of 0.3.0](independent-check-0.3.0.md)
- [Independent check of imports and feeds](independent-check-feeds.md)
- [An independent check of failover and link profiles](independent-check-failover.md)
- [An independent check under load, at the 30 s tick](independent-check-load.md)
- [An independent check of the release](independent-check-release.md)
- [Repairs after the review of profiles, mirrors and checkers](review-repairs-0.3.0.md)
- [A review of the changes for the planned topology](review-of-scale-changes.md)
- [Review of the tests that 0.3.0 deleted or changed](test-changes-0.3.0.md)
- [Review of the release 0.3.0](review-of-the-release.md)
