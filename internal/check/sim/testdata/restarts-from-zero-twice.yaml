# An encoder that counts from 0 crashes in its first group. The next life's group 0
# is no replay of that one, and is not 2 s late.
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
viewers:
  - {at: [a], join: 2s}
  - {at: [edge], join: 12.4s, budget: 3.5s}
faults:
  - {do: renumber, sources: {name: main}, at: 10.5s}
  - {do: renumber, sources: {name: main}, at: 13.4s}
