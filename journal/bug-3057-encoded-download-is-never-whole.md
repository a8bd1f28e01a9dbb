# Bug 3057: a response with `Content-Encoding: gzip` was never whole

**Found by** an independent test, contracts 11.

**How it showed.** Its removals and its last line waited for an hour.

**Cause.** The HTTP library removes the length of a body that it decodes, and the client's use of that feature cannot be turned off for one request.

**Fix.** A response is whole if its body has ended before its connection. That replaces the reading of its headers. A second request with `HEAD` was rejected: signed URLs refuse it, and it describes another response.

**Test.** `encoded_response_with_a_length_is_whole`, and the scenario `encoded_download_is_never_whole`.

**Cost.** The check uses the library's transport interface, which may change in a minor release.
