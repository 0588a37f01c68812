# Names

## The problem

The manual advised a name with several relays, and the recorded check had used only addresses. With names, [viewers stayed dark](bugs/a-name-counts-as-one-relay.md) on a dead address, or while a name server was down.

## What was built

`transport/names` has one book for a process. `client/directory.go` turns its answers into the list that `move` and `supply` choose from. Those gained no rule, only a way to replace the list.

On three secured relays, with 2 s groups, the longest wait between groups was as follows. The new figures are of one run each.

| Fault | c47ae07b | Now |
|---|---|---|
| A name's first relay loses power, on TLS | over 30 s | 2.3 s |
| It pauses, on TLS | 14 to 17 s | 2.3 s |
| It pauses, on WebTransport | 5.4 s | 2.3 s |
| A crash, with the first name server down | 6.3 to 7.3 s | 2.0 s |
| A crash, with no name server | over 14 s | 2.3 s |

None skipped a group.

## Choices

Those with a test were undone one at a time, and the test then failed. The rest were argued, not built.

| Question | Chosen | The other way |
|---|---|---|
| Who chooses the address | The policy | Racing within a dial, as QUIC did, leaves the name one relay, which isn't dialled again for 3 s. A paused relay's kernel also wins a race on TCP. |
| The order of two names' addresses | They take turns | With one name after the other, a lost site of 31 addresses is tried before the next site. `TestAllOfOneNameFailingCostsOneDial`. |
| The order within a name | Random for each client. With `InOrder`, a process's clients begin at successive addresses. | A shared answer would send them all to one relay. |
| IPv4 and IPv6 | Paired, and raced with 150 ms between them | As separate relays, `localhost` would get a publisher's two copies, and a family with no route would use up tries. So the race stays, in one place for TCP, QUIC and links. |
| A neighbour's name, or a peer's | One relay. Its addresses race, and each try begins at another. | A referral comes before the name's answer, and none follows once its relay is dead. |
| When to ask again | Every 30 to 60 s, and at a doubt or a dial, but a second apart at least | The standard resolver gives no TTL. With no look-up at a doubt, a name that moves at the fault is found late. `TestANameThatMovesIsFollowed`. |
| NXDOMAIN after an answer | Keep the answer | A dead address costs a try. A broken zone would cost the picture. |
| A wrong certificate at a kept address | Wait up to 2 s for the look-up under way | A stranger who now has the address ends the viewer with `ErrRefused`. `TestAStrangerAtANamesOldAddressDoesNotEndAViewer`. |
| `Mesh.Dial` is set | It still gets names on TCP | A proxy may be the only one that can look them up. |

The cost is a look-up of each listed name and named neighbour about every 45 s, for each process. An idle viewer used to make none.

## When a relay with no link is ready

It can't tell whether its peers are off, or it is cut off from them.

| Case | Ready | Why |
|---|---|---|
| It was ready, and has lost its links | Yes | It may be the lone survivor, and a balancer would drop the last relay. |
| Its peers refuse connections, or are silent | After 3 s | It may be the first of a mesh, or a survivor that has restarted. |
| Their names don't exist | After 3 s | A StatefulSet makes the second relay's name only once the first is ready. |
| No name server has answered for some peer | No | It has not looked for that peer yet. A link with any peer ends the wait. |

Never being ready without a link would keep a first relay, and a restarted survivor, out of service for good. A longer wait would only slow a restart loop that is cutting off one relay after another. So the runbook's loop asks for a link as well.

## What stays

- A survivor that restarts while every name server is down stays `starting` until one answers. Answers are not kept on disk.
- A name whose only IPv4 address is one relay's, and whose only IPv6 address is another's, counts as one relay.
- A server that gives only one of several addresses at a time offers one relay at a time. An answer replaces the last, even if it has lost a family to a timeout.
- Two names of one relay count as two relays, as before.
- A browser has no way to look a name up, or to dial one address of it.

## The details at 85d7d45d

The manual gives only the outline of these.

**The admin port**

- `/readyz`: 200 once the relay has caught up with the mesh, or has found no other relay for 3 s (6 s if one hangs). That time starts once a name server has answered for every peer. It fails during a drain.

**Names**

The Go library and the commands treat each address of a name as a relay, whose certificate must have that name. IPv4 and IPv6 addresses are taken to be the same relays. Names are looked up at the start, at least once a minute, and when a relay fails. The last answer is kept while name servers are down.
