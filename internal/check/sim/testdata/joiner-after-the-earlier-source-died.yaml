# The relay has never seen the source that was 400 ms ahead. The group that the
# ingress still holds is 3.8 s old by the one that is left, and 4.2 s by the channel.
mesh:
  links:
    - {between: [edge, b], rtt: 20ms}
    - {between: [other, a], rtt: 20ms}
    - {between: [other, b], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
      - {name: spare, at: [b], cost: 1, skew: 400ms, guessed: true}
viewers:
  - {at: [other], join: 5s}
  - {at: [edge], join: 10.2s}
faults:
  - {do: kill, sources: {name: main}, at: 4.5s}
