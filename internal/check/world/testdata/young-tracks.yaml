about: Sources stall 3.5 s after their tracks' first viewers came, when the edges have timed few groups.
duration: 22s
clock_error: 50ms
mesh:
  regions: {count: 5, relays: 4}
  public: true
  egress: 750Mbit
channels:
  - name: packed
    count: 40
    stagger: true
    sources: [{at: [r0-2]}, {at: [r1-2, r2-2], cost: 100, skew: -200ms..200ms}]
viewers:
  - {count: 200, at: [r0-3, r3-3, r4-3], join: 11.5s}
faults:
  - {name: stall, do: stall, sources: {channels: [packed]}, at: 15s, for: 5s}
