about: >
  A gateway with three edges gets a fifth of its one core for 2 s.
duration: 26s
sample: 20s
mesh:
  direct: true
  relays: [in-a, in-c, gw-a, e0, e1, e2]
  links:
    - {between: [in-a, gw-a]}
    - {between: [in-c, gw-a]}
    - {between: [e0, gw-a]}
    - {between: [e1, gw-a]}
    - {between: [e2, gw-a]}
channels:
  - {name: spread, count: 800, stagger: true, sources: [{at: [in-a]}, {at: [in-c], cost: 100, skew: -200ms..200ms}]}
viewers:
  - {count: 3200, stock: 100%, at: [gw-a, e0, e1, e2], join: 3s..8s}
faults:
  - {name: survivor starves, do: starve, relays: [gw-a], speed: 20%, at: 17s, for: 2s}
