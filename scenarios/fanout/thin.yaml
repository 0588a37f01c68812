about: >
  One edge of a region at full density, at a quarter of its viewers and channels: 20 kbit/s each, a third on QUIC.
  bench/thin runs it, and reports what a viewer and a group cost.
duration: 52s
mesh:
  relays: [in, edge]
  links: [{between: [edge, in], rtt: 80ms}]
channels:
  - {name: aligned, count: 10, sources: &sources [{at: [in]}]}
  - {name: staggered, count: 190, stagger: true, sources: *sources}
viewers:
  - {count: 6000, at: [edge], fallback: [], zipf: 0.8, hot: 40%, stock: 2%, quic: 36%, join: 3s..13s}
