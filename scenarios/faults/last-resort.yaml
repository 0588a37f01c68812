about: >
  Any working path counts. There is only one, and it is slow, starved or draining.
  Twenty staggered channels put each fault at twenty positions in the group.
duration: 125s
mesh:
  relays: [in, transit, edge]
  links:
    - {between: [in, transit], rtt: 20ms}
    - {between: [edge, transit], rtt: 60ms}
channels:
  - {name: tv, count: 20, stagger: true, sources: [{at: [in]}, {at: [in], cost: 100, skew: -500ms..500ms}]}
viewers:
  - {count: 20, at: [edge], delivery: whole, quic: 25%, websocket: 15%}
  - {count: 20, at: [edge], delivery: stream, quic: 25%, websocket: 15%}
  - {count: 20, at: [edge], stock: 100%, quic: 25%, websocket: 25%}
faults:
  - {name: lags by 300 ms, at: 8s, do: slow, links: [[transit, edge]], by: 300ms, for: 10s}
  - {name: lags by 900 ms, at: 24s, do: slow, links: [[transit, edge]], by: 900ms, for: 10s}
  - {name: little room to spare, at: 40s, do: slow, links: [[in, transit]], rate: 640kbit, for: 10s}
  - {name: ingress starved, at: 56s, do: starve, relays: [in], speed: 20%, for: 10s}
  - {name: transit starved, at: 72s, do: starve, relays: [transit], speed: 20%, for: 10s}
  - {name: edge starved, at: 88s, do: starve, relays: [edge], speed: 20%, for: 10s}
  - {name: transit drains, at: 104s, do: drain, relays: [transit], for: 10s}
