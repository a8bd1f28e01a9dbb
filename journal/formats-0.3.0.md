# The formats of 0.3.0

**Problem.** One signed digest of twelve unrelated values, the generation, bound every handshake, manifest and directory. Changing the capacity or the tick therefore
took a second deployment, and moving the list into it lost changes (bugs 1803, 2205, 2342). Exceptions, threat types in the prefilter and stripes each need a format
change too. All of them are settled here, as one release. Its links do not connect to earlier releases (`blindlist link v3`); stored data of every release opens.

| Value | Contents | Signed by | Stored data of earlier releases |
|---|---|---|---|
| `DeploymentId` | The digest of the `Generation`, which now only records the initial parameters | | Unchanged, so every signature stays valid |
| `Manifest`, format 2 | Format 1, `history_serial`, `TableLayout { max_records, stripe_count }`, and a pair of roots for each stripe | A publisher | Format 1 means history 0, the initial layout and prefilter format 1. Publishers write only format 2 |
| `LinkProfile` | Serial, slot kind, tick, slots, deadline, lane, `stripe_count`, `max_depth`. The slot kind, freshness and prefilter width are fixed for life | The publisher's root | Profile 0 follows from the generation, with one spare level, so no client needs a new file |
| `HistoryCertificate` | Serial and base version. The history's first number is `serial << 40` | All three roots | History 0. The first serial exceeds every clock-based number |
| Record | Threat code 5 is an exception, with the same hash and detail fields | | Unchanged |
| Prefilter, format 2 | Each member has a threat type; the exceptions are a list of full hashes, and are no members | Through the manifest | Format 1 belongs to manifests of format 1. The first version after the upgrade converts it |
| Delegation and key statement | `key_serial`; `min_key_serial` for each node, and the newest saved version | The party's root | Serial 0; revoked key IDs stay |

## Options

- **How a reader tells manifest formats apart.** Format 1 starts with a digest and has no version field, and manifests are embedded in other values, so the end of the input
  is no marker. The number 0 names no version. It now follows the digest, with a format version after it, so this is the last marker that manifests need.
- **Roots of whole records beside those of stripes.** Omitting them in a striped layout would save 64 bytes per version, or 18 kB a day. But stores keep and verify the table of whole records,
  whose hashes have 12 bytes that no stripe holds. With both always present, a change of the stripe count needs no third kind of manifest.
- **A new type for the link profile, or a mutable generation.** The generation's encoding is the deployment's name, so it stays as it is. The lookup path takes `LinkProfile` instead, and the
  geometry from each version's manifest.
- **Padding.** A key and an answer of a table below `max_depth` are followed by zeros, which the client verifies for dummies too. Generating every key at `max_depth` would need no
  padding of keys, but costs each worker an AES call per spare level and key, and answers need padding anyway.
