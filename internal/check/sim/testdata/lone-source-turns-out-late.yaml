# A source that seemed on time while it was alone says nothing of its lead once another shows it late.
mesh:
  links:
    - {between: [r1, r0], rtt: 14ms}
    - {between: [r2, r0], rtt: 14ms}
    - {between: [r5, r0], cost: 2, rtt: 14ms}
    - {between: [r3, r2], cost: 5}
channels:
  - path: news/one
    group: 500ms
    frames: 10
    sources:
      - {name: main, at: [r5], cost: 2, skew: 375ms, guessed: true, unstamped: true, batch: 2}
      - {name: spare, at: [r2], cost: 2, skew: 13ms, guessed: true}
viewers:
  - {at: [r0], join: 2.785s}
  - {at: [r2], join: 27.231s}
faults:
  - {do: isolate, relays: [r5, r0, r3], at: 14.849s, for: 23.921s}
  - {do: lag, sources: {name: spare}, at: 20.516s, then: jump, by: 11.403s}
