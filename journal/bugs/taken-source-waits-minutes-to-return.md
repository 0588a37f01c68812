# Viewers stayed off a taken source for minutes

**Found by** an independent recorded check, in two seeds of eight.

**How it showed.** A source that an operator had taken, or its path, failed four or five times. After 25 s of calm, viewers still had the other source, which may be the black one that the take was for.

**Cause.** The wait before a failback doubled with each failure, up to five minutes, for a taken source as for any other.

**Fix.** For a source that an operator has taken, it stops at 12 s (`hold` in `splice/failback.go`).

The table counts changes of source in five minutes, if a taken source stalls for 2 s at these intervals:

| Wait | 13 s | 16 s | 19 s | 25 s | 40 s |
|---|---|---|---|---|---|
| Doubling to five minutes, as before | 1 | 1 | 3 | 5 | 7 |
| None beyond the first 3 s, which is simpler | 24 | 36 | 30 | 24 | 14 |
| Doubling to 12 s | 1 | 1 | 3 | 24 | 14 |

**Tests.** `TestATakenSourceIsBackSoonHoweverOftenItHasFailed` and `TestATakenSourceThatKeepsStallingDoesNotOscillate` in `internal/core`.

**Cost.** Viewers leave a taken source at each of its stalls and return, if those are over about 20 s apart. No wait can avoid that and also return within 25 s. `hitless take --auto` brings the longer waits back.
