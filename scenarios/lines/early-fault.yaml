about: >
  The source dies as a group begins, under stock viewers on the worst lines that the promises cover. Half of the
  standbys lag by 450 ms, so that a group sent only once it is whole could not resume playback in time.
  It breaches P2 for those, which is a known issue: stock viewers are sent nothing of a group until it is whole.
duration: 20s
mesh:
  relays: [in-a, in-b, edge]
  links: [{between: [edge, in-a]}, {between: [edge, in-b]}]
channels:
  - {name: level, count: 2, bitrate: 3Mbit, sources: [{at: [in-a]}, {at: [in-b], cost: 100, skew: -100ms..100ms}]}
  - {name: lagging, count: 2, bitrate: 3Mbit, sources: [{at: [in-a]}, {at: [in-b], cost: 100, skew: 450ms}]}
viewers:
  - {name: tls, count: 16, at: [edge], stock: 100%, line: &line {rate: 12Mbit, rtt: 80ms, loss: 1%}}
  - {name: websocket, count: 16, at: [edge], stock: 100%, websocket: 100%, line: *line}
  - {name: webtransport, count: 8, at: [edge], stock: 100%, webtransport: 100%, line: *line}
faults:
  - {name: source killed, do: kill, sources: {}, at: 12.02s}
