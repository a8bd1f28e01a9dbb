# A planner and a backoff for each file, instead of a download budget

**Problem.** All failed downloads shared one leaky bucket with three thresholds. Retries of one damaged file emptied it, and then kept out the intact files (bugs 867, 2021).
A begun snapshot was always preferred, even a damaged one (2026), and the attempt to leave it discarded its chunks (2242). Seven flags chose among the routes.

**Design.** `plan_download` is a pure function of the pointer's files, the held versions, one source's failures and the time. It returns the cheapest route whose files may be requested.

1. A file's first failure is repeated at once. After that it waits for the next round, and a second for each KiB that its failures have wasted. A failure that verified chunks is credited with them.
2. A client that deltas could update completes at most one snapshot a day.

A delta costs its size plus its wasted bytes, so retries make a snapshot the cheaper route once they have cost as much. The ten-minute wait of bug 1840 stays.
The deltas after a replacing snapshot are fetched before it, which replaces the probe for a covering delta. The client keeps two unfinished snapshots until one is complete.
A completed snapshot counts as wasted if it is needed again, which bounds a disk that damages each copy. Nothing is stored, a change of network clears all of it, and long delays end at shared times.

| Option | Result |
|---|---|
| An exponential backoff for each file, besides that of the rounds | Two snapshots that return together become eligible in random order, and the client fetches the one that it has not begun. So only the rounds are exponential |
| Wait for the last failure's bytes | Wastes the full rate for ever: 88 MB a day for each file. The sum of all failures gives √(2·rate·t·size) |
| A rate relative to the snapshot, as the budget had | A delta of a tenth of the snapshot waits 2.4 hours on any list. Users pay for bytes, so the rate is 1 KiB/s |
| Count a snapshot when it starts | A damaged one would keep the next out for a day, which is bug 2026 again |

These were compared by calculation. The property test measures the bound: three copies of a 48 MB snapshot on the first day, as with the budget, and at most one on the second.
**Cost.** The bound is for each file, source, process and network. For a 1 MB snapshot it is 15 MB on the first day, where the budget allowed 3 MB. A large delta that is interrupted twice waits
17 minutes for each MB of the second attempt.

**No daily total** (since [added](group-and-zone-loss.md#a-total-of-failed-downloads)). A [review](test-changes-0.3.0.md) found that each wake may waste two snapshots at each source. That stays, because each limit that we considered breaks another goal:

| Option | Why not |
|---|---|
| One total for all files, across networks | It is the budget: one damaged file, or one network that cuts transfers, keeps intact files out (867, 2021) |
| Keep each file's backoff across networks | A mirror chooses which files a device omits, which is a mark of many bits |
| Keep only whether the last network wasted bytes, and then omit the immediate retry | Halves the waste and bounds nothing. It is also a mark of one bit |
| Limit attempts by the number of wakes, which no mirror chooses | Delays healthy devices, which need deltas after each wake |

Any total must make the requests on one network depend on a mirror's answers on another. `each_network_has_its_own_byte_bound_…` asserts the bound for two sources, and that the first round on a
new network does not depend on the length of earlier failures. Only the count of verified chunks crosses networks, as before.

## Published directories (bugs 905, 2020 and 1481)

A client that reached neither operator fell back to its stored directories, whose addresses showed when it was last online (905). It could not tell an outage from removed frontends,
so no timeout was right (1481). And it could take endpoints from no directory that only their operator had vouched for (2020, 2241). All three lacked a source that every client shares
and that needs no frontend. The publisher already receives both directories, so it now signs them into `filter.directories`, and the client stores no directory.

| Option | Result |
|---|---|
| Fall back only once a mirror has answered | Whoever drops the traffic to the file's addresses still sees the stored directory |
| Put them into the pointer | It changes only with a version, and every catch-up would carry up to 14 kB more |
| Endpoints in the offered directory | One operator can choose a host name for a device (2241) |

**Cost.** A client whose file lists no running frontend of either operator now needs a mirror, or a new file if the deployment has no prefilter. While an operator is down, each client fetches the file
about seven times in the first ten minutes, and then every ten. A client on streams loses service for as long as an operator offers a directory that neither the publisher nor the other operator has.

## Tests

| Deleted or changed | Reason | Replacement |
|---|---|---|
| `retries_of_a_damaged_delta_leave_the_budget_…`, `first_failure_of_a_delta_leaves_the_budget_…`, `known_issue_867_…` | No budget | `snapshot_replaces_a_damaged_delta_of_any_size_within_ten_minutes`, `damaged_files_stay_within_their_byte_bound_and_keep_no_intact_route_out` |
| `mirror_that_always_fails_late_costs_at_most_three_snapshots_a_day` | The bound is now absolute, and higher for its 1 MB snapshot | `…_stays_within_the_byte_bound_of_its_snapshot`; `snapshot_that_always_fails_at_its_end_costs_three_times_its_size_a_day` at 48 MB |
| `mirror_without_ranges_cannot_use_the_budget_…`, `verified_snapshots_that_the_disk_did_not_keep_…`, `full_disk_exhausts_budget`, `small_damaged_delta_exhausts_budget` | Read `budget_exhausted` or the budget's size | The same faults; they count requests, or require protection |
| `older_snapshot_replaces_a_…` | Recognized a snapshot by the budget | Recognize it by the daily limit |
| `stored_directory_is_used_only_if_…`, `new_links_fall_back_to_the_directory_…`, `known_issue_905_…` | No directory is stored | `new_links_that_reach_neither_operator_use_no_directory_of_earlier_links`, `client_whose_file_lists_no_running_frontend_takes_only_…`; the seeded comparison now includes two silent operators |
| `old_client_file_refuses_checks_at_start`, `retired_frontend_holds_new_links`, `offered_endpoint_outlasts_links` | Looked for stored directories | The same without that precondition |
| `damaged_snapshot_hides_newer_one`, `offered_directory_lacks_endpoints`, `lost_udp_after_move_lacks_endpoints` | Fixed | No longer expected to fail |
