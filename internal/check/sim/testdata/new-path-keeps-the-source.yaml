# When the best source gets a better path, viewers don't visit the standby on the way.
mesh:
  links:
    - {between: [edge, hub], rtt: 16ms}
    - {between: [hub, a], cost: 5, rtt: 16ms}
    - {between: [hub, short], rtt: 16ms}
    - {between: [short, a], free: true, rtt: 16ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], skew: 331ms, guessed: true}
      - {name: spare, at: [a], cost: 1, guessed: true}
viewers:
  - {at: [edge], join: 1.409s, expect: main}
faults:
  - {do: power-off, relays: [short], at: 13.208s, for: 16.651s}
