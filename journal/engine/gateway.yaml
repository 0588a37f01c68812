about: >
  A gateway dies, and the other carries 800 channels for 12 edges and its own viewers.
duration: 46s
sample: 20s
mesh:
  direct: true
  relays: [in-a, in-b, in-c, in-d, gw-a, gw-b, e0, e1, e2, e3, e4, e5, e6, e7, e8, e9, e10, e11]
  links:
    - {between: [in-a, gw-a]}
    - {between: [in-b, gw-a]}
    - {between: [in-c, gw-a]}
    - {between: [in-d, gw-a]}
    - {between: [e0, gw-a]}
    - {between: [e1, gw-a]}
    - {between: [e2, gw-a]}
    - {between: [e3, gw-a]}
    - {between: [e4, gw-a]}
    - {between: [e5, gw-a]}
    - {between: [e6, gw-a]}
    - {between: [e7, gw-a]}
    - {between: [e8, gw-a]}
    - {between: [e9, gw-a]}
    - {between: [e10, gw-a]}
    - {between: [e11, gw-a]}
    - {between: [in-a, gw-b]}
    - {between: [in-b, gw-b]}
    - {between: [in-c, gw-b]}
    - {between: [in-d, gw-b]}
    - {between: [e0, gw-b]}
    - {between: [e1, gw-b]}
    - {between: [e2, gw-b]}
    - {between: [e3, gw-b]}
    - {between: [e4, gw-b]}
    - {between: [e5, gw-b]}
    - {between: [e6, gw-b]}
    - {between: [e7, gw-b]}
    - {between: [e8, gw-b]}
    - {between: [e9, gw-b]}
    - {between: [e10, gw-b]}
    - {between: [e11, gw-b]}
channels:
  - {name: spread, count: 800, stagger: true, sources: [{at: [in-a, in-b]}, {at: [in-c, in-d], cost: 100, skew: -200ms..200ms}]}
viewers:
  - {count: 10400, stock: 100%, at: [gw-a, e0, e1, e2, e3, e4, e5, e6, e7, e8, e9, e10, e11], join: 3s..12s}
faults:
  - {name: gateway dies, do: kill, relays: [gw-b], at: 20s}
  - {name: survivor starves, do: starve, relays: [gw-a], speed: 20%, at: 36s, for: 2s}
