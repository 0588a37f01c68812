# The first group loses a frame, and does not set the usual count.
mesh:
  links:
    - {between: [r4, r1], cost: 2, rtt: 4ms}
    - {between: [r4, r5], rtt: 12ms}
channels:
  - path: news/one
    frames: 20
    sources:
      - {name: main, at: [r5], cost: 2, guessed: true}
      - {name: spare, at: [r5], skew: 281ms, guessed: true}
viewers:
  - {at: [r1], join: 2.872s}
faults:
  - {do: truncate, sources: {name: spare}, at: 4.117s, finish: true}
  - {do: truncate, sources: {name: spare}, at: 12.095s, finish: true}
