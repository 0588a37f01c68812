# The catalog's frame arrives, but the path breaks before its end. That is no delivery, so the signal is not put off.
mesh:
  links:
    - {between: [r1, r0], rtt: 4ms}
    - {between: [r3, r2], rtt: 6ms}
    - {between: [r4, r3], rtt: 2ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r1], guessed: true}
viewers:
  - {at: [r3], join: 11.723s}
faults:
  - {do: move, sources: {name: main}, at: 15.063s, for: 11.186s, to: r2}
  - {do: isolate, relays: [r2, r4], at: 15.115s, for: 15.04s}
