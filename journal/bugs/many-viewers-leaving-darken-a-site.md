# Many viewers leaving at once darken a site

**Found by** a tester of crowded relays.

**How it showed.** Two cores had 12,000 thin viewers each, and a third left in the same moment. The rest skipped 20,000 to 47,000 groups, with no fault.

**Cause.** Closing 4,000 sessions takes a core 1.3 s. The burst was overdue, every viewer dialled the other relay, and [those refusals](refused-newcomers-make-admitted-viewers-skip.md) kept both late.

**Fix.** The [room to move](crowded-relays-pause-breaks-the-three-seconds.md) bounds the viewers of a core, and never counts more than ten neighbours. A third of those are closed within 0.55 s,
and viewers doubt their relay after 0.72 s. The drill held in three runs of three, but its pair now admits only 340 a core. With ten neighbours and 3,200 on a core,
nobody skipped or froze when a third left, nor when four fifths did, in one run each.

**Test.** The case "more than could leave at one time" of `TestARelayAdmitsOnlyAsManyAsCouldMoveInTime`, in `internal/core/room`.

**Cost.** A core admits at most 5,000 viewers who can move on TLS, or 2,170 on QUIC, however thin their channels.

**Limits.** Viewers with no other relay are not counted. On such a core the same departure froze 4,182 and skipped none.
