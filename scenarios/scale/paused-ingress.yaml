about: >
  A busy ingress with 800 sources, and no standby, stops for 3 s. What waited is partly too old
  to be of use. Play must go on as soon as there are fresh groups again.
duration: 50s
sample: 10s
mesh:
  relays: [ingress, edge]
  links: [{between: [ingress, edge]}]
  direct: true
channels:
  - {name: tv, count: 800, bitrate: 3Mbit, stagger: true, sources: [{at: [ingress]}]}
viewers:
  - {count: 800, at: [edge], join: 5s..12s}
faults:
  - {name: ingress pauses, do: pause, relays: [ingress], at: 24s, for: 3s}
