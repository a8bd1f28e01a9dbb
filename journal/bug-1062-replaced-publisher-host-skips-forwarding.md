# Bug 1062: a replaced publisher host confirmed changes that the next generation lacked

**Found by.** An independent tester of the operator's tools.

**How it showed.** Two generations served, and the publisher's host was replaced. `allow` exited with 0 before the publisher of generation 2 had
started there, and generation 2 kept the URL listed.

**Cause.** Only the export marker and the data directory showed that the next generation had a list. Both were lost with the host.

**First fix.** A site with `trust.toml` counts as having a list, unless its `new-generation` marker shows that no seed file has been signed.
A publisher that started before that site was pushed still confirmed changes alone.

**Fix.** The replicated state names the next generation. `export --feed-state` has that saved before it reads. A publisher also saves it at its start, once per
`publish_interval_ms` and before a change, which covers an export by an earlier release. A publisher without that generation's site applies a change, and fails the command.
It reads the state after the change, because a new host has no version before. A rollback keeps the record.

Removing the site no longer ends forwarding, since a publisher cannot tell that from a new host. `feeds end-forwarding` does.

**Tests.** The scenarios `replaced_publisher_host_skips_forwarding` and `replaced_publisher_host_lacks_next_site`, and
`change_is_not_confirmed_without_the_site_of_the_next_generation_until_forwarding_ends`.

**Cost.** One more version, a new key in the feed state, and one command. The export needs a leading publisher, or `--version`.
An unseeded next generation lacks its `new-generation` marker on a replaced host, or if an earlier release created its site. Until its publisher runs,
a change then takes effect in the old generation and the command fails.

**Limit.** The record is lost with its version: by a restore from an earlier backup, or if `export --version` could not save it. The site on the host renews it, unless that host is lost too.
