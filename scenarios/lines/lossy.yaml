about: >
  3 Mbit/s viewers on the worst lines that the promises cover: four times the bitrate, 80 ms and 1% loss.
  Each transport has library and stock viewers, and the source is killed and stalls.
duration: 60s
mesh:
  relays: [in-a, in-b, edge, other]
  links: [{between: [edge, in-a]}, {between: [edge, in-b]}, {between: [other, in-a]}, {between: [other, in-b]}]
channels:
  - {name: tv, count: 3, bitrate: 3Mbit, stagger: true, sources: [{at: [in-a]}, {at: [in-b], cost: 100, skew: -100ms..100ms}]}
viewers:
  - {name: tls, count: 9, at: [edge], fallback: [other], stock: 30%, line: &line {rate: 12Mbit, rtt: 80ms, loss: 1%}}
  - {name: websocket, count: 9, at: [edge], fallback: [other], stock: 30%, websocket: 100%, line: *line}
  - {name: quic, count: 9, at: [edge], fallback: [other], stock: 30%, quic: 100%, line: *line}
  - {name: webtransport, count: 9, at: [edge], fallback: [other], stock: 30%, webtransport: 100%, line: *line}
faults:
  - {name: source killed, do: kill, sources: {}, at: 16s, for: 6s}
  - {name: source stalls, do: stall, sources: {}, at: 44s, for: 6s}
