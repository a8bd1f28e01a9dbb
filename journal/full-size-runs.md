# Large updates, refills and a resize at full size

## Questions

One machine of 32 vCPUs and 128 GB cannot hold eight workers, six stores and three publishers with 16M records each, and cannot give the workers CPUs of their own. So two questions need separate machines:

1. Do the [table transfers](table-transfers.md) meet their times and memory bounds at 16M records, and where does the time go before the speed work?
2. On the same machines, what load do dade355c and the faster system hold through three large updates?

The smallest set that answers them is that of the earlier run: two pools of four machines of 8 vCPUs and 32 GB, three publishers, and as many client machines as the load needs, one for each 200,000 sessions.
