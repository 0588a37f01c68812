# The standby is late from its first frame. The only edge that sees that dies before the standby is steady.
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
    - {between: [edge, b], rtt: 20ms}
    - {between: [other, a], rtt: 20ms}
    - {between: [other, b], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
      - {name: spare, at: [b], cost: 1, guessed: true}
viewers:
  - {at: [edge], join: 1s}
  - {at: [other], join: 33.2s, expect: unavailable spare}
faults:
  - {do: kill, sources: {name: spare}, at: 50ms, for: 19s}
  - {do: lag, sources: {name: spare}, at: 50ms, by: 10s}
  - {do: kill, sources: {name: main}, at: 32.5s}
  - {do: kill, relays: [edge], at: 33s}
