# Bug 3257: A client on streams never recovered if idle connections were dropped silently

**Found by** an independent test, client limits 7.

**Symptom.** Behind a proxy that forgets a tunnel after 7 idle seconds, every slot after the first was lost.

**Cause.** The client replaced an unanswered stream 8 s after its request, so the new one idled until the next tick and was forgotten too.

**Fix.** After such a timeout, each of the next 8 requests gets a new stream, whose attempt starts 4 s before it. Every further timeout doubles that number. It depends only on time and on received datagrams. A TCP keepalive would not reach past a proxy, and would wake a radio between ticks.

**Tests.** `scenarios/network/idle_timeout_stops_streams.py`.

**Cost.** Such a network loses a slot after 8, 16, 32 and so on requests. A frontend that stalls for 8 s gets eight more TLS handshakes from each of its clients on streams. An idle timeout under 4 s still loses every slot.
