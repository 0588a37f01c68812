# One fixed age

**Problem.** A player's clock is set by its earliest group, and the relay did not know that clock. It steered it with slots, holds and paces, which every change of load, source or relay upset.

**Choice.** The library keeps a whole group until it is 2.9 s old, and the relay sends its end at once.
