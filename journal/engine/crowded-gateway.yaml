about: >
  A gateway with a quarter of its full-size crowd, for a quarter of its cores.
duration: 46s
sample: 20s
mesh:
  direct: true
  relays: [in-a, in-b, gw-a, e0, e1, e2, e3, e4, e5]
  links:
    - {between: [in-a, gw-a]}
    - {between: [in-b, gw-a]}
    - {between: [e0, gw-a]}
    - {between: [e1, gw-a]}
    - {between: [e2, gw-a]}
    - {between: [e3, gw-a]}
    - {between: [e4, gw-a]}
    - {between: [e5, gw-a]}
channels:
  - {name: spread, count: 800, stagger: true, sources: [{at: [in-a, in-b]}]}
viewers:
  - {count: 4800, stock: 100%, at: [e0, e1, e2, e3, e4, e5], join: 3s..12s}
  - {count: 6250, at: [gw-a], fallback: [gw-a], zipf: 0.8, hot: 40%, quic: 36%, join: 12s..22s}
