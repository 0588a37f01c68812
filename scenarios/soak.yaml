about: >
  Half an hour with some 6,000 faults of sources and constant changes of channel.
  The relays' memory and goroutines must stay flat.
duration: 30m
sample: 5s
flat: true
mesh:
  relays: [in-a, in-b, transit-a, transit-b, edge-a, edge-b]
  links:
    - {between: [in-a, transit-a], rtt: 20ms}
    - {between: [in-b, transit-b], rtt: 20ms}
    - {between: [in-a, transit-b], rtt: 20ms, cost: 3}
    - {between: [in-b, transit-a], rtt: 20ms, cost: 3}
    - {between: [edge-a, transit-a], rtt: 60ms}
    - {between: [edge-a, transit-b], rtt: 60ms}
    - {between: [edge-b, transit-a], rtt: 60ms}
    - {between: [edge-b, transit-b], rtt: 60ms}
channels:
  - &pair
    name: tv
    count: 100
    stagger: true
    sources: [{at: [in-a]}, {at: [in-b], cost: 100, skew: -500ms..500ms}]
viewers:
  - {count: 400, at: [edge-a, edge-b], stock: 25%, quic: 25%}
  - {count: 200, at: [edge-a, edge-b], stock: 25%, quic: 25%, zipf: 1, change: 5s..60s, delivery: stream}
faults:
  - {name: kill, do: kill, sources: {role: both}, pick: 1, at: 10s, every: 400ms..800ms, for: 1s..3s}
  - {name: stall, do: stall, sources: {role: both}, pick: 1, at: 10s, every: 600ms..1200ms, for: 1s..3s}
  - {name: exit, do: exit, sources: {role: both}, pick: 1, at: 10s, every: 1s..3s, for: 1s..3s}
  - {name: link reset, do: reset, links: [[edge-a, transit-a], [in-a, transit-a]], pick: 1, at: 30s, every: 60s..90s}
