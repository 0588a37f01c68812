"""Earlier releases' files, unchanged: two relays serve from the mesh file, credentials and tokens that each makes, and its scenarios load."""
import glob, os, subprocess, time
from world import PORT, main

HITLESS, SCENARIO_HOSTS = os.environ['HITLESS'], '{name}.test:4443'


def run(program, *args):
    return subprocess.run([program, *args], capture_output=True, text=True, timeout=60)


def serves(old):
    run(old, 'init', f'a=127.0.0.1:{PORT}', f'b=127.0.0.1:{PORT + 2}').check_returncode()
    publish, watch = (run(old, 'token', '--' + what, 'news').stdout.strip() for what in ('publish', 'watch'))
    commands = [['relay', '--config', 'mesh.yaml', '--name', name, '--admin', f'127.0.0.1:{port}'] for name, port in (('a', PORT + 1), ('b', PORT + 3))]
    commands += [['publish', '--ca', 'ca.crt', '--token', publish, '--relay', f'tls://127.0.0.1:{PORT}', '--synthetic', 'news/one'],
                 ['watch', '--ca', 'ca.crt', '--token', watch, '--relay', f'tls://127.0.0.1:{PORT + 2}', '--listed-only', '--lines', 'news/one']]
    with open('log', 'w') as log:
        running = [subprocess.Popen(['setpriv', '--pdeathsig', 'KILL', HITLESS, *c], stdout=log, stderr=log) for c in commands]
    time.sleep(14)
    for p in running:
        p.kill()
        p.wait()
    with open('log') as log:
        groups = log.read().count('check=ok')
    checked = [run(HITLESS, *args) for args in (['check', '--name', 'a'], ['certs', '--all'], ['token', '--watch', 'news'])]
    print(f'its mesh served {groups} groups', *(p.stderr for p in checked if p.returncode))
    return groups >= 3 and not any(p.returncode for p in checked)


def loads(old):
    """A scenario that the old program takes for a drill must load in the new one."""
    def load(program, file, place):
        return run(program, 'drill', 'credentials', file, place, '--hosts', SCENARIO_HOSTS)
    files = sorted(glob.glob(os.path.dirname(old) + '/scenarios/**/*.yaml', recursive=True))
    tried = [load(HITLESS, f, f'new-{i}') for i, f in enumerate(files) if not load(old, f, f'old-{i}').returncode]
    failed = [p.stderr for p in tried if p.returncode]
    print(f'of its {len(files)} scenarios, {len(tried)} are drills, and {len(failed)} of those fail to load', *failed)
    return bool(tried) and not failed


def play():
    subprocess.run('ip link set lo up'.split(), check=True)
    held = []
    for name in ('OLDEST_HITLESS', 'OLD_HITLESS'):
        old = os.environ[name]
        release = os.path.basename(os.path.dirname(old))
        os.makedirs(folder := os.path.join(os.environ['DIR'], release))
        os.chdir(folder)
        print(release + ':')
        held += [serves(old), loads(old)]
    return int(not all(held))


if __name__ == '__main__':
    main(play)
