# A joiner who has already waited does not wait again for the past to be fetched.
mesh:
  links:
    - {between: [r1, r0], rtt: 14ms}
    - {between: [r2, r1], rtt: 14ms}
    - {between: [r5, r3], free: true, rtt: 8ms}
    - {between: [r5, r2], cost: 2, rtt: 8ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r1], guessed: true}
      - {name: spare, at: [r3], guessed: true}
viewers:
  - {at: [r0], join: 2.791s}
  - {at: [r5], join: 20.318s, budget: 10s}
faults:
  - {do: slow, links: [[r2, r1]], at: 14.338s, for: 20.108s, rate: 25.6kbit}
  - {do: renumber, sources: {name: spare}, at: 12.564s, offset: 355000000}
