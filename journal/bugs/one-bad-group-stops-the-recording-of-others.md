# One bad group stops the recording of other channels

**Found by** a test of the guards.

**How it showed.** A group that stated a period of 2^62 ns made a recorder write runs without end, drop other channels' groups, and ignore SIGTERM.

**Cause.** A product overflowed, so no run ever fitted. The memory for waiting had no share for each channel.

**Fix.** Periods, timestamps and numbers are bounded, and a group proposes at most eight runs. A channel may hold only seven times what is still free. A channel that the relays refuse no longer ends the others.

**Tests.** `TestAWildGroupCostsOnlyItself`, `TestOneChannelThatCannotBeSavedHarmsNoOther`, in `internal/clients/record`.

**Cost, and what is left.** A lone channel has seven eighths of that memory.
