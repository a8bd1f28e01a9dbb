# Removing a false positive

The target: one command, saved within seconds even just after another version, at 99% of `fleet` clients within three minutes, and for good.

`experiments/false_positive.py` ran a default `fleet` cluster (30 s tick) with 500,000 records from a watched feed, nginx as the mirror, and 300 agent
processes. Each agent had the URL's record in its cache, and checked it every second. Three runs overlapped on 32 vCPUs at a load average of 30 to 160.

| `allow` starts | Saved after, s | Median agent, s | 99%, s | Refusals |
|---|---|---|---|---|
| Just after a version of 300 additions | 2.3, 2.3, 2.3 | 18, 21, 19 | 33, 90, 89 | 0 |
| 1 s after `publish` of 300,000 additions | 6.8, 14.0, 7.3 | 71, 43, 34 | 86, 85, 83 | 0 |
| A minute after a version | 0.4, 0.5, 0.4 | 45, 46, 45 | 61, 60, 61 | 0 |

An earlier run of the first two cases gave 2.3 and 8.2 s, and 79 and 80 s. In every run no agent listed the URLs again after the periodic import of the
changed feed, after a restart of the publisher, or after an empty standby had taken over. Nothing needed a fix.

- Wrong guess: the third case would be the slowest, since a client keeps a version that it has just taken. It was the fastest at 99%.
- The fifth of a series of single `allow` commands [waits for the pacing](../docs/versions.md), up to 38 s. One command takes any number of URLs.
- Not measured: 16 million records, and a removal behind a second table replacement within five ticks, which waits for it.

As a user: `feeds which` with a malformed URL said that a publication was refused, and `versions diff` printed only hashes, which no command relates
to a URL. The message is corrected, and `versions diff --url` selects a URL's records.
