# The earliest of three sources finished 20 s ago. The two that are left both trailed it, so a first viewer's group may be older than they show.
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
    - {between: [r2, r0], rtt: 14ms}
    - {between: [r3, r1], rtt: 8ms}
    - {between: [r4, r3], rtt: 10ms}
    - {between: [r5, r2], rtt: 14ms}
channels:
  - path: news/one
    frames: 20
    sources:
      - {name: main, at: [r5], skew: 317ms}
      - {name: spare, at: [r1]}
      - {name: third, at: [r4], skew: 227ms}
viewers:
  - {at: [r2], join: 55.879s}
faults:
  - {do: exit, sources: {name: spare}, at: 35.88s}
