# The nearer source is two groups behind, and neither has shown its pace. Its group is not the joiner's first.
mesh:
  links:
    - {between: [r5, r0], cost: 2, rtt: 2ms}
    - {between: [r7, r4], rtt: 10ms}
    - {between: [r7, r0], rtt: 12ms}
    - {between: [r4, r6], rtt: 4ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r5], guessed: true}
      - {name: spare, at: [r7], skew: 375ms, guessed: true}
viewers:
  - {at: [r6], join: 22.322s}
faults:
  - {do: slow, sources: {name: spare}, at: 16.775s, for: 21.236s}
