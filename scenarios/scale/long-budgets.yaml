about: >
  Monitors with 30 s budgets watch 100 channels, which would take each relay 1.1 GB of cache.
  Run it with GOMEMLIMIT=900MiB: every relay must stay near that, and nobody may skip.
duration: 50s
sample: 2s
mesh:
  relays: [ingress, gateway, edge]
  links: [{between: [ingress, gateway]}, {between: [gateway, edge]}]
  direct: true
channels:
  - {name: tv, count: 100, bitrate: 3Mbit, stagger: true, sources: [{at: [ingress]}]}
viewers:
  - {count: 100, at: [edge], join: 3s..6s}
  - {name: monitors, count: 100, at: [edge], budget: 30s, join: 3s..6s}
