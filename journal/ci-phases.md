# Overlapping the steps of CI

`.ci/run` took 23 minutes on 32 vCPUs, one step after another: Clippy 121 s, build 153, the rest of the planted bugs 87, tests 353, extension 290,
portability 179, packaging 102, embedding 53, audit 33, transports 31. Most checks wait for real-time clusters, and fail if a compiler takes their CPUs.

| Option | Verdict |
|---|---|
| Everything at once, compilers under `nice` | No: scan threads also run at low priority |
| `cargo nextest` | No: CI must run the README's command |
| Two phases: all compilation, then the tests beside two sequences of checks | Chosen. Each sequence has three CPUs and a network namespace, since clusters choose free ports before they bind them |

Below 12 CPUs, or without namespaces, the second phase is sequential. The shards of the planted bugs now copy one build of the dependencies, and
`cargo install` shares the package's target directory. Clippy has its own, since Cargo locks a directory; that repeats the build scripts.
