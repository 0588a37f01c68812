# What was kept for builds before 2bde6d45

A mesh upgrades one release at a time, so code that served only c47ae07b and its libraries has gone. Stored files still open.

| Deleted | What it did | What an older program now gets |
|---|---|---|
| The relay's hold of a group's end, and the pace that a mover stated in its priority | Gave a library that did not hold groups itself a steady delay. | Each end at once. At a full edge a second copy can then freeze its player. |
| A word's flag for "some process", and the rule that told a move from a rival by times alone | Served words that had passed a relay of protocol version 6, and publishers that stated no process. | Each connection of such a publisher is a process of its own. Its dead one counts as finished once it is known to have been silent. |
| `first=1` and `others=` in a client's URL | Told relays what newer ones have no use for. | |

The hold stays for a slow line with a long budget, which any library may have.

## The tests modelled the older programs

The rig's "viewer like our libraries" did not say that it holds groups, so the tests of a failover's margin judged the older library's path through the relay. It now says so,
and they judge lateness at the application, after the library's own hold. The stories of sources that move gave them no process and no frames. With a process each and no
frames, about one story in 150 was left without `ended`, with the deleted rule or without it, since nothing showed that the dead connection was silent. With frames, as real
sources bring, 2,000 stories pass.

## Kept

A publisher still waits for a relay's word that it takes declarations and held frames, and relays still give that word, which 2bde6d45's publishers need.
