# Take the handshake out of the move

## The problem

When a relay of 25,000 viewers dies, their handshakes need about 37 core-seconds within half a second. The neighbours' bursts then run late, their own viewers dial too, and the region goes dark.
[One gate for retries](retry-gate.md) and [rationing](errands.md) made that less bad, but on twelve real relays one crash still left a third of 300,000 viewers playing 10 s later.

[Spare connections](spares.md) were the known cure, and had been [withdrawn at this density](site.md#spares-lose-at-full-density). On TCP they took files that viewers needed, on QUIC each cost a keep-alive every 2.3 s,
and each viewer dialled when it saw fit.

## The design

docs/moves.md describes it. These were the choices.

| Question | Chosen | Not chosen |
|---|---|---|
| Who paces parking? | The successor states a rate, less its newcomers', and each neighbour takes an equal part. Evening out is paced by the same code. | A timer in each viewer can't know of newcomers. It remains only for a viewer that can use no neighbour. |
| Who notices a dead successor? | The viewer's own relay, which hears the site's alarm and remembers whom it sent there. | The viewer would take up to 25 s on QUIC. |
| How does quic-go give one connection a long idle timeout? | The socket's reader already opens first packets for their purpose. It notes the address, which `Config.GetConfigForClient` is shown. | A long timeout for all would slow a stock client's noticing of a dead relay. |
| Who sends the keep-alive? | The viewer, as its question for the clock, which also renews a NAT's mapping. | |
| When does a TLS viewer park on QUIC? | When spares on TCP hold half the files, divided by the number of relays that they stand by for. | A flat 5% came first. The survivor of a pair would then have had to carry nearly all of its twin's viewers on QUIC. |
| How does it get back to TLS? | By a planned move within the same relay, which keeps its new successor. | Moving on to a third relay and keeping the QUIC connection as the spare saves a handshake, but needs a message to change whom a spare stands by for. |
| Does lateness send a crowd to its successors? | Only when the group is about to be lost. | Spares used to be asked at 0.6 s. If a whole site is late, that doubles its load. |
