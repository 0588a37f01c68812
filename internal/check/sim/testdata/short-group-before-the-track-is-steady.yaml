# The second group loses a frame, which only the third can show. The next such group is known to be short.
mesh:
  links:
    - {between: [r1, r0], cost: 5, rtt: 22ms}
    - {between: [r2, r0], rtt: 24ms}
    - {between: [r3, r1], rtt: 20ms}
channels:
  - path: news/one
    frames: 20
    sources:
      - {name: main, at: [r0], skew: 125ms, guessed: true, jitter: 35ms}
      - {name: spare, at: [r0], cost: 2, guessed: true, jitter: 35ms}
viewers:
  - {at: [r3], join: 2.761s}
faults:
  - {do: truncate, sources: {name: main}, at: 6.013s, finish: true}
  - {do: truncate, sources: {name: main}, at: 12.041s, finish: true}
