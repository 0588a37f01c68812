# Revocations are flooded and saved

**The problem.** A relay honoured the lists of the relays in its reach, and only in memory. So a revocation ended when the one relay that listed it died, when a relay restarted while it was cut off, and when a relay started with an old file or half of one. A recorder knew only its own file, and had its own, weaker way of reloading it.

**The design** is in `core/revocation` and `daemon/trust`. Each token, key or relay has a count of turns, which is odd while it is revoked. Relays flood the highest, and save them. A relay adds a turn when its file lists what is not revoked, and when a whole file that is no older drops what it had listed. A relay that still lists a lifted one revokes it again, so the last relay to get the new file lifts it, as before. A pool's relay and a recorder only listen.

| Option | Why not |
|---|---|
| Keep each relay's last stated list, by its name | A relay with an empty disk never learns the list of one that is dead, and the lister's own old disk image lifts it everywhere. |
| Carry each as a take of a reserved channel | It needs no new version of the protocol. But takes are never forgotten, so revocations would use up the operators' room, and a relay of 2bde6d45 would log each as a take. |
| Stamps from the wall clock, as takes have | No operator's command writes one, so it would be each relay's clock. One that is fast could lift a later revocation. |
| A serial number in the mesh file | It is a new key, which 2bde6d45 refuses, and one more thing to forget. The file's date does the same for `tar`, `rsync -a` and disk images. A plain `cp` of an old file is byte for byte a deliberate undoing. |
| The recorder asks a relay's `access` about each token, as a CDN does | It costs the relay a request for each viewer every 10 s, and has no answer while the relays are away. One list with an ETag costs a request a second. |

None of those was built.

**What it costs.** 20 bytes on each link's start and about 50 in the file for each, lifted ones included, up to 524,288. The protocol is version 8. A relay of 2bde6d45 neither hears nor passes on the new ones, and the lists that it states are no longer read, so all relays need one mesh file during the upgrade. An entry that is removed from a file without the end marker while its relay is stopped stays until SIGHUP. One whose every lister has gone for good stays until it is listed and removed again.

**What remains.** A relay whose whole disk is old knows no better until it reaches a peer. What one relay's own entry or flags revoke is not saved.
