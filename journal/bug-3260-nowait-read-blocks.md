# Bug 3260: A stalled disk blocked every caller in a read that must not wait

**Found by** an independent test, contracts 4.

**Symptom.** During a stall of the device, a Safe Browsing request with a timeout of 1 s took 18 s.

**Cause.** A read with `RWF_NOWAIT` that misses the page cache starts readahead, which waits once the device's queue is full. The scenarios had injected `EAGAIN`, and never reached the kernel.

**Fix.** `PageCacheReader` asks `mincore` first, through a mapping that permits no access, and makes no read of an absent page. `cachestat` needs Linux 6.5. Skipping the read while a reader thread is slow fails when other processes have filled the queue.

The agent's unit now permits `mincore`. Under an earlier unit the call fails, and the read behaves as before. A cached page at which the kernel has marked the next readahead can still start one.

**Tests.** `scenarios/agent/stalled_disk_blocks_page_cache_read.py` stalls a loop device under ext4. The request now ends after 1.01 s.

**Cost.** One more system call for each read of a block.
