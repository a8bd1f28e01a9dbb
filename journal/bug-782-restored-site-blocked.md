# Bug 782: a restored site could neither sign nor push

**Found by.** An independent tester of the fix of bug 404, which had caused it.

**How it showed.** After a restore from before a rotation, `init sign` refused the site's revoked request, and `init push` its outdated statement.

**Cause.** Signing failed before it wrote the merged statement, and only a push replaces a request.

**Fix.** Signing writes the merged statement first, and its error advises a push.

**Test.** The scenario `restored_site_cannot_sign_or_push`.

**Cost.** Such a site needs `init sign`, `init push` and `init sign` again.
