# The link passes heartbeats, so routing keeps it. The edge finds another path.
mesh:
  links:
    - {between: [edge, left, a], rtt: 20ms}
    - {between: [edge, right], cost: 5, rtt: 20ms}
    - {between: [right, a], rtt: 20ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [a], guessed: true}
viewers:
  - {at: [edge], join: 1s, expect: main}
faults:
  - {do: slow, links: [[left, a]], at: 10.5s, rate: 15.36kbit}
