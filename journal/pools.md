# Pools

**Problem.** A new edge with a valid certificate got `bad certificate` until its neighbours had a new mesh file, and every other relay then raised `HitlessMeshFilesDiffer` until it had one too.

| Option | Verdict |
|---|---|
| Fetch mesh files from a URL | It adds a server that a mesh depends on, and an edge that leaves is still missed until the next edit. |
| A role that each relay announces | A new fact on the wire, which a relay would state about itself. |
| **A pattern in the file, and routing that treats its relays as unlisted** | Chosen. Routing already uses no source, take or path of a relay that the file lacks. So a pool only lets one link, and be recommended to viewers. |

Routing needed one change. A relay that the file does not name was missed for some minutes after a crash, which held back `ended` and sent viewers looking beyond it. Now only named relays are missed.

An edge refuses sources and takes itself, so that the sender learns why. Edges of a pool have no address, and don't link to each other. They hear of each other from their gateways, which pass on the reports of 64 peers at most.
