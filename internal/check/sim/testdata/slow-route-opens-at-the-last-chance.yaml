# A route with a round trip of a second answers just as the channel would be called unavailable.
mesh:
  links:
    - {between: [r1, r0], rtt: 12ms}
    - {between: [r2, r0], rtt: 26ms}
channels:
  - path: news/one
    sources:
      - {name: main, at: [r1]}
viewers:
  - {at: [r2], join: 639ms}
faults:
  - {do: isolate, relays: [r2], at: 14.038s, for: 3.676s}
  - {do: slow, links: [[r0, r2]], at: 20.036s, for: 6.988s, by: 193ms}
  - {do: slow, links: [[r0, r2]], at: 14.006s, for: 26.212s, by: 356ms}
