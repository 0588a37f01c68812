# A budget of 3 s is nearly spent when a group is due. That alone must not start a joiner on the dearer source.
mesh:
  links:
    - {between: [r1, r0], free: true, rtt: 6ms}
    - {between: [r2, r0], rtt: 8ms}
    - {between: [r3, r1], rtt: 6ms}
    - {between: [r6, r0], cost: 2, rtt: 6ms}
channels:
  - path: news/one
    sources:
      - {name: main, at: [r6]}
      - {name: spare, at: [r3], skew: 111ms}
viewers:
  - {at: [r2], join: 7.551s, budget: 3s}
