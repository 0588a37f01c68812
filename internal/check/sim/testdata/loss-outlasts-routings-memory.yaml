# One source finishes as the edge is cut off from the other. A minute later routing has
# forgotten the channel, which has still not ended.
mesh:
  links:
    - {between: [r1, r0], rtt: 14ms}
    - {between: [r2, r0], rtt: 6ms}
    - {between: [r3, r1], rtt: 10ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r2], cost: 2, guessed: true, batch: 10, jitter: 35ms}
      - {name: spare, at: [r0], cost: 1, guessed: true, batch: 2, jitter: 35ms}
viewers:
  - {at: [r3], join: 144ms}
faults:
  - {do: exit, sources: {name: main}, at: 12.8s}
  - {do: cut-one-way, links: [[r3, r1]], at: 12.8s}
  - {do: drop, sources: {name: spare}, at: 20.413s, for: 23.832s}
