# From one group's start to the next is no period if the ingress was paused in between.
mesh:
  links:
    - {between: [r1, r0], cost: 100, rtt: 8ms}
    - {between: [r3, r1], rtt: 8ms}
    - {between: [r5, r1]}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r3], guessed: true, unstamped: true}
viewers:
  - {at: [r0], join: 2.725s}
faults:
  - {do: move, sources: {name: main}, at: 13.259s, for: 7.952s, to: r5}
  - {do: pause, relays: [r3], at: 23.703s, for: 22.412s}
