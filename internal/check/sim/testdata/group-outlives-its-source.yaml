# The standby finishes a group and dies with the active source. Its ingress still supplies that group.
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
    - {between: [edge, b], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], skew: 400ms, guessed: true}
      - {name: spare, at: [b], cost: 1, guessed: true}
viewers:
  - {at: [edge], join: 1s, expect: main spare skip main}
faults:
  - {do: kill, sources: {name: spare}, at: 12.1s}
  - {do: kill, sources: {name: main}, at: 12.1s, for: 1s}
