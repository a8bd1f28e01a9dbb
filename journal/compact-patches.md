# Compact patches

A patch of four stripes was seven times its delta. A pool's worker now downloads only the changed cells, and derives the rest.
