about: >
  An operator takes the standby of every channel. The relay that was told restarts,
  and so does an edge, and then the take is ended.
duration: 34s
mesh:
  links:
    - {between: [in1, edge1, in2, edge2, in1], rtt: 20ms}
    - {between: [desk, edge1]}
channels:
  - {name: tv, count: 20, stagger: true, sources: [{at: [in1]}, {at: [in2], cost: 5, skew: 200ms}]}
viewers:
  - {count: 40, at: [edge1], stock: 50%}
  - {count: 20, at: [edge2], join: 16s}
faults:
  - {do: take, sources: {role: standby}, to: desk, at: 8s, for: 16s}
  - {do: kill, relays: [desk, edge2], at: 14s, for: 100ms}
