about: A long link that carries nothing comes up twice at a busy edge. Its padding must not slow the edge's pace.
duration: 32s
mesh:
  machine: {egress: 20Mbit}
  egress: 20Mbit
  links: [{between: [edge, far], rtt: 20ms}]
channels: [{name: tv, sources: [{at: [edge]}]}]
viewers: [{count: 300, at: [edge], join: 1s..8s}]
faults: [{do: reset, links: [[edge, far]], at: 16s, every: 2s, until: 18s}]
