# A QUIC viewer goes dark beside one download

**Found by** an independent test of the fixes to QUIC's congestion control.

**How it shows.** A viewer of 3 Mbit/s shares a line of 10 Mbit/s and 40 ms with one TCP download on the kernel's BBR. Behind a policer with a bucket of 50 kB it got 4 of 22 groups, twice.
Behind a queue of 100 kB it got 20, and then 4. On TLS it got 20 to 22, and beside Reno it loses none. dcde4000 has this too.

**Cause.** It is not established. `Sender.yield` (internal/transport/bbr) cuts the rate for heavy loss, and the kernel's BBR mostly does not.

**Open.** `TestGroupsKeepTimeBesideADownloadThatHeedsNoLoss` is expected to fail. Its download keeps one rate, which is harsher than the kernel's. With a queue of 15 kB and 4 Mbit/s, a real viewer got 3 groups of 22, against 17 on TLS. A second `Sender` that hears of no loss, in the download's place, did not show it.
