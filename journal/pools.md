# Pools

**Problem.** A new edge with a valid certificate got `bad certificate` until its neighbours had a new mesh file, and every other relay then raised `HitlessMeshFilesDiffer` until it had one too.

| Option | Verdict |
|---|---|
| Fetch mesh files from a URL | It adds a server that a mesh depends on, and an edge that leaves is still missed until the next edit. |
| A role that each relay announces | A new fact on the wire, which a relay would state about itself. |
| **A pattern in the file, and routing that treats its relays as unlisted** | Chosen. Routing already uses no source, take or path of a relay that the file lacks. So a pool only lets one link, and be recommended to viewers. |

Routing needed one change. A relay that the file does not name was missed for some minutes after a crash, which held back `ended` and sent viewers looking beyond it. Now only named relays are missed.

An edge refuses sources and takes itself, so that the sender learns why. Edges of a pool have no address, and don't link to each other. They hear of each other from their gateways, which pass on the reports of 64 peers at most.

## On real processes

Two gateways had two channels, each with two sources of 1 Mbit/s. Edges had `egress: 100Mbit/s`, and filled at 59 viewers. The site grew from 3 to 12 edges in steps of three, as library viewers on TLS rose from 100 to 460.
Then one edge was killed, one was revoked, 345 viewers left, and edges drained 2 s apart until three were left. Last, one of those was killed and the sources finished.

| | Viewers list every edge | Viewers list only the first three |
|---|---|---|
| From an edge's start to ready | 0.05-0.09 s | 0.05-0.10 s |
| Never played, skipped or froze | 0 | 0 |
| Longest wait for a first group | 2.1 s | 1.8 s |
| Changes of relay | 206 | 171 |
| Latest group, after its end | Not measured | 0.87 s, which is the library's hold |
| Told `ended` | 115 of 115 | 115 of 115 |

After the drains a gateway counted no relay as unreachable, no link as down and no file as different. An edge refused a source and a take, and said why.
An edge whose own file named it took both, but the gateway used neither and reported that its file differs.

Nearly full edges send newcomers on, so the first three were enough to find the rest. Viewers who are playing move only for a difference of 100, so the edges ended with 13 to 59 each.
