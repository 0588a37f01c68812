about: >
  8,000 sources die at once. The bystanders' channels cross the same relays and links.
duration: 60s
sample: 20s
mesh:
  relays: [main, standby, gateway, edge]
  links: [{between: [main, gateway]}, {between: [standby, gateway]}, {between: [gateway, edge]}]
  direct: true
channels:
  - {name: packed, count: 8000, frames: 10, bitrate: 16kbit, stagger: true, sources: [{at: [main]}, {at: [standby], cost: 100}]}
  - {name: others, count: 200, frames: 10, bitrate: 16kbit, stagger: true, sources: [{at: [main]}, {at: [standby], cost: 100}]}
viewers:
  - {count: 8000, at: [edge], channels: [packed], join: 10s..25s}
  - {name: bystanders, count: 200, at: [edge], channels: [others], join: 10s..25s}
faults:
  - {name: 8000 sources die, do: kill, sources: {channels: [packed]}, at: 48s}
