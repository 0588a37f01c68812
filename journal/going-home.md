# Taking a pair's publisher back to its first relay

**It was built, and undone.** [going-home.patch](going-home.patch) has it, and the rest of this entry describes it. An independent test of it found two bugs:

- If home failed within 7 s of the move, the publisher hung up on the relay that worked. The patch has the fix, `turnBack`.
- The trial tests only the line to home. With home's own links at 0.5 to 0.9 of the bitrate, main left a good relay, edges went to the standby, and nothing showed a risk. The standby's crash then cost every viewer a group, with up to 3.6 s from the fault (P2).

The second breaks a promise, and the old bug breaks none. The fact that is missing is whether the mesh can pull the copy from home in time. The old relay must not be left until it has.

## The problem

An operator keeps two sources apart by listing different relays first. A publisher left a relay that drained or failed, and nothing took it back. So
the runbook's rolling restart ended with both sources at the relay that was restarted first, and every channel kept `shared_path`. When that relay
then hung, an independent test saw groups 460 to 560 ms late on loopback, against 190 ms.

## Options

| Option | Outcome |
|---|---|
| The runbook says to restart the sources afterwards | Not built. It is a failover for each channel, and does nothing for a crash at night. |
| The relay says that the partner enters there too, and only then does the source move | Not built. It needs a new notice, so does nothing beside older relays, and it leaves a pair in one site. |
| Move at once, as at a drain | Not built. On a line with no room for two copies the old one would fall behind while edges still play it. A drain has no choice; this move has. |
| Send a spare copy home, and turn to it once it has kept up | Built. The spare past a link that sheds already has the rules for the line, for a namesake, and for a failure meanwhile. |

A source with no partner stays where it is, since it has nothing to gain. The first try comes 10 to 20 s after a move, and lasts 10 s. The old copy then
lingers for 6 s, and ends between groups. Each copy that is sent doubles the wait, up to 30 minutes, and 10 minutes at home forget that.

## Figures

In virtual time (`TestAfterARollingRestartEachSourceGoesHomeUnnoticed`, 16 runs, round trips of 20 to 60 ms), all eight sources were home within 35 s
of their relay's return. Nobody skipped, froze or was moved to the standby. The worst lateness was 30 ms, at the relay that the source left.

In the policy's own model, a line of 1.2 to 1.9 times the bitrate is tried at most nine times in an hour, with no group over 150 ms late. A home that
crashes whenever the source arrives gets it back at most nine times in an hour.

## Costs

- A second copy on the uplink for 16 s, after each return of a first relay.
- The relay that is left logs a switch from the source to itself, with the cause `source_lost`.
- A source whose line can't carry two copies stays away, and so does one whose relay says that it is cut off from part of the mesh.
