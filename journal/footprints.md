# A viewer's and a track's memory is fetched in one go

**The problem.** A thin group cost 110-130 µs, against a floor of about 22, and no function had 1% of it.
On a Xeon virtual machine a load that depends on the last one and misses the cache takes 180-260 ns. Independent ones take 18-33 ns each.
A turn follows about 25 objects, and a frame ten, pointer by pointer.
