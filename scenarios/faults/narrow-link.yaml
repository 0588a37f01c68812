about: >
  The edge's only link has room for one and a half copies of its channels, so a second copy
  must take only what the first leaves.
duration: 70s
mesh:
  relays: [in-a, in-b, near, edge]
  links:
    - {between: [edge, near], rtt: 20ms, rate: 9Mbit}
    - {between: [near, in-a], rtt: 20ms}
    - {between: [near, in-b], rtt: 20ms}
channels:
  - {name: tv, count: 2, bitrate: 3Mbit, stagger: true, sources: [{at: [in-a]}, {at: [in-b], cost: 100, skew: 100ms}]}
viewers:
  - {count: 4, at: [edge], join: 2s}
faults:
  - {name: hiccup, do: stall, sources: {role: active}, at: 13.3s, for: 400ms}
  - {name: slow source, do: slow, sources: {role: active}, at: 24.3s, for: 8s}
  - {name: the standby stalls, do: stall, sources: {role: standby}, at: 53.3s, for: 5s}
