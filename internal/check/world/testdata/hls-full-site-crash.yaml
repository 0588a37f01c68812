about: >
  One of two full edges crashes, and its HLS players are steered to the other. The relays are not told the ports' rate.
duration: 50s
over_capacity: true
mesh:
  regions: {count: 1, relays: 2, inside: {rtt: 2ms}}
  public: true
  port: 24Mbit
channels:
  - {name: tv, count: 8, stagger: true, sources: [{}, {cost: 100}]}
viewers:
  - {count: 900, zipf: 0.8, hls: 67%, tuned: true, quic: 75%, join: 5s..25s}
faults:
  - {name: crash, at: 30s, do: kill, relays: [r0-1], for: 5s}
