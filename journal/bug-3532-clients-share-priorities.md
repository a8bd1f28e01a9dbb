# Bug 3532: clients that start together lose unequal shares of their slots in overload

**Found by.** The script of checker 1, which passed only narrowly after [bug 3354](bug-3354-weights-exceed-links.md): its agents lost 5 to 11 of 24 slots.

**How it showed.** In the simulator, 3,000 clients behind two overloaded links lost 0 to 11 of 24 slots, with a standard deviation of 2.1. Independent losses would give 2.0.

**Cause.** A slot's priority follows from its sequence number, which started at 0 to 3. Clients that started together therefore had nearly the same priority in each tick, and the random byte that breaks ties decided.
The first guess, that the members of a group weight the workers differently above `leases_per_group`, was wrong: the workers evaluated 1.03 keys for each slot on time there, including the late ones.

**Fix.** With a long tick and stripes, new links start at a random sequence number below 64. The same clients, with whole records and this start, lost 2 to 9 slots, with a standard deviation of 1.1.

**Test.** `pool::load::overloaded_links_cost_every_client_the_same_share_of_its_slots`. In one run of the script the agents now lost 5 to 9 slots.

**What remains.** Links with whole records still start at 0. A further random draw changes the clients' phases in every seeded test of the pool, and `pool::zones` then fails its limit, also with the previous servers (369 failed slots; 187 with the new ones).
