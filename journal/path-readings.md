# Paths that servers read differently

**Problem.** [Bug 3250](bug-3250-path-readings.md) showed again that a list of readings is never complete. Entries and exceptions fail in opposite directions: a missing reading hides a listed page in both cases, but only an exception can be made safe without knowing the server.

| Option | Result |
|---|---|
| Make the canonical form that of nginx | It changes stored entries and decisions, and the Safe Browsing vectors prescribe repeated decoding. Rejected without a trial. |
| Add nginx's reading, and compare the exception with each reading | It leaves `/allowed/..;/kit` on a servlet container, and every later kind of server. |
| Enumerate readings for entries, and bound all readings for exceptions | Chosen. |

**Entries.** Three servers' readings are looked up beside the canonical and the requested path: one decoding with merged slashes, the same with backslashes as separators, and repeated decoding past an encoded `?`.
Each yields the expressions that a plain link to the served page has, with its query and fragment. They are added only if decoding restructures the path, so other URLs keep exactly the expressions of Safe Browsing.

**Exceptions.** `find_common_directory` counts a segment as a descent only if it is one for every server, and counts every `..` that any server could see. The exception must cover the directory that this bound never leaves.
An exception for the URL's whole path still applies unless decoding restructures it. Otherwise `allow` could not clear a redirector's `/to/https%3A%2F%2Fa.test%2F`.

**What remains.**

- Paths with one canonical form share an exception: one for the file `/a/b` also clears `/a%252Fb`. Only another stored form could separate them.
- Entries do not follow `;` parameters, case-insensitive file systems, or servers that keep empty segments. An entry that a feed spells with encoded dot segments is stored in canonical form only.
- The readings of Windows and of servlet containers follow their documented behavior, and were not run.

**A wrong step.** The first version kept the readings of every path with a `%`, so a URL differed from its reparsed canonical form. The property test of idempotence found that.
