# One connection in the client

**Problem.** A move to a second generation ran a whole second client beside the first: an active, a candidate and previous connections, a thread that advanced the move,
and one store that they shared with reference counts. New filter sources and new directories took the same path. Twelve bug files come from it. With one deployment for life,
nothing needs it.

| Change of `update_config` | Now |
|---|---|
| Filter sources | The loader cancels its download and adopts them. Verified chunks stay |
| Directories, key statements | The link thread takes them. Connected links stay; others start again, with the socket that the new addresses need |
| Another deployment, other roots, a conflicting statement, another link profile | `NeedsNewClient`, and nothing changes |

The queue, the prefilter and the store belong to `Client`, and the links to `LinkTask`, so new links replace nothing else. The store keeps its directory name, `blindlist-generation-*`,
and the start removes those of other deployments. Until now their prefilter made URLs suspected until the first download.
`state_of_earlier_release_is_lost` opens the directories that the binaries of 302496a, a0def54 and 384b76a write; da2446a had none.

**The agent and another deployment.** Its APIs derive their limits, subscriptions and caches from one client. Swapping that under them would bring back the second connection in another place.
So the agent executes itself again, with the same process ID and the service manager's socket. Its connections close, as at any restart.

## Bug 209: the Safe Browsing port

The earlier proof stands: no code of ours keeps another user from a port above 1023. But that is only a wrong answer if callers are configured for such a port and do not authenticate it,
and they were configured so because it worked.

| Option | Result |
|---|---|
| Refuse to start | Stops the socket API too, and leaves the port free all the time |
| A Unix socket | Google's client libraries cannot use one |
| A secret in the API key | Authenticates the caller, not the agent |
| **HTTPS, or else hold the port and answer 403 with the remedy** | Works without root. A plain setup fails at its first request, not silently at the first outage |

Plain HTTP remains on a port below 1024 and on the service manager's socket. A caller that keeps sending plain HTTP to a high port can still be answered by whoever holds it; the threat model says so.

## Bug 2340: several uplinks

The monitor followed one source address of the route to one frontend. It now follows the set of source addresses of the routes to all configured frontends, by 256 queries at each
notification of the kernel, and by one query otherwise. That also covers routes that are hashed by destination, and an operator behind another route.
Rejected: binding or connecting the socket to one source address, since Linux may then send that address through the other uplink. A netlink query with the socket's own ports would be exact,
but only for UDP on Linux. Sampling misses a path with a share *p* with probability (1 - *p*)^256, which the threat model states.

## Bug 2025: redirects and `NO_PROXY`

The fetcher follows redirects itself, and asks hyper-util's matcher for each. The matcher only decides the exceptions: it would use no proxy for an `http` URL if only `HTTPS_PROXY` is set,
and a configured proxy must never become a direct connection.

## Tests

| Deleted or changed | Reason | Replacement |
|---|---|---|
| `reversed_move_has_gap`, `reversed_move_reverts_prefilter`, `reversed_move_selects_failing_generation`, `reversed_move_selects_unreachable_generation`, `cancel_ignored_after_move` | No move exists | `agent_keeps_previous_deployment` |
| `network_change_misses_other_links` | One set of links | Checks the port before and after a refused configuration |
| `replaced_version_valid_again` | Its second half was a move | Its restore half |
| `update_config_blocks`, `cancelling_a_move_does_not_wait_for_its_blocked_fetcher` | No move to cancel | The same during the client's own blocked download; `new_filter_sources_do_not_wait_for_a_blocked_fetcher` |
| `takeover_without_links_reverts_prefilter`, `previous_connection_answers_older_version` | Waited for the log line of a takeover | Wait for the new source's effect |
| `two_connections_of_one_store_keep_their_snapshots_…` | One connection | `store_keeps_only_the_snapshot_that_its_log_names` |
| `prefilter_of_the_previous_generation_suspects_…` | No predecessor | `other_deployment_needs_a_new_client_which_replaces_the_stored_prefilter` |
| `configured_unprivileged_port_is_held_and_its_loss_is_not_fatal` | Also checks that it is not served | Renamed; `safe_browsing_port_is_not_authenticated` |
| `high_safe_browsing_port_taken`, `multipath_uplink_keeps_links`, `no_proxy_ignores_redirect_target` | Fixed | No longer expected to fail |
