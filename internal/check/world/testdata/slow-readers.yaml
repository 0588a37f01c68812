about: Stock viewers begin to read slowly while their relay is starved.
duration: 28s
mesh:
  relays: [in, edge]
  links: [{between: [edge, in], rtt: 80ms}]
channels:
  - {name: tv, count: 10, stagger: true, tracks: [video, audio], sources: [{at: [in]}, {at: [in], cost: 100, skew: 400ms}]}
viewers:
  - {name: slowed, count: 20, at: [edge], stock: 100%}
faults:
  - {do: starve, relays: [edge], speed: 20%, at: 10s, for: 16s}
  - {do: slow, viewers: slowed, rate: 10kbit, at: 12s, for: 12s}
  - {do: stall, sources: {}, at: 15s}
