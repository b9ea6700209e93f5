"""The Python client's workload. clients_test.go describes its argument and its input, and record_test.go its events."""

import itertools
import json
import os
import random
import struct
import sys
import threading
import time
import traceback
import urllib.parse

import loftlock

SETTINGS = json.loads(sys.argv[1])
MODES = ["NL", "CR", "CW", "PR", "PR", "PW", "EX", "EX"]
CONFLICTING_MODES = {
    "NL": set(),
    "CR": {"EX"},
    "CW": {"PR", "PW", "EX"},
    "PR": {"CW", "PW", "EX"},
    "PW": {"CW", "PR", "PW", "EX"},
    "EX": {"CR", "CW", "PR", "PW", "EX"},
}
LOSS_ERRORS = (loftlock.ConnectionClosedError, loftlock.LockLostError)
# A non-blocking request also fails if the master has not answered after 2 s.
TRY_TIMEOUT_NS = 2_000_000_000
request_numbers = itertools.count(1)
stopped = threading.Event()


def append_event(file_name, **fields):
    fields.setdefault("Time", time.monotonic_ns())
    descriptor = os.open(
        os.path.join(SETTINGS["Directory"], file_name),
        os.O_WRONLY | os.O_APPEND | os.O_CREAT,
        0o644,
    )
    os.write(descriptor, ("\n" + json.dumps(fields)).encode())
    os.close(descriptor)


def record_event(event_type, **fields):
    append_event(SETTINGS["Name"] + ".events", Type=event_type, **fields)


def record_loss(cause):
    record_event(
        "lost",
        Client=SETTINGS["Name"],
        Node=SETTINGS["Node"],
        Daemon=SETTINGS["Daemon"],
        Detail=cause,
    )


def record_failure(request_id, error):
    fields = {"Error": repr(error)}
    if isinstance(error, loftlock.MemoryLimitError):
        fields = {"Error": "memory", "RetryAfter": int(error.retry_after * 1e9)}
    elif isinstance(error, loftlock.DeadlockError):
        fields = {"Error": "deadlock"}
    elif isinstance(error, loftlock.UnavailableError):
        fields = {"Error": "unavailable"}
    elif isinstance(error, LOSS_ERRORS):
        fields = {"Error": "closed"}
    record_event("fail", ID=request_id, **fields)


def create_request_id():
    return f"{SETTINGS['Name']}.{next(request_numbers)}"


def encode_value(number):
    return struct.pack("<8Q", *(number * (2 * index + 1) % 2**64 for index in range(8)))


def decode_value(value):
    if value is None:
        return 0
    (number,) = struct.unpack_from("<Q", value)
    return number if number and value == encode_value(number) else 2**64 - 1


class Request:
    """One recorded lock. A timeout of 0 is a try-lock, and -1 is none."""

    def __init__(self, client, resource, mode, timeout=-1):
        self.id = create_request_id()
        self.previous_ids = []  # the lock's earlier modes, which the release confirms as ended
        self.resource, self.mode, self.timeout = resource, mode, timeout
        self.has_value = resource.startswith("/hot/")
        self.lock = loftlock.FileLock(
            resource,
            timeout=timeout,
            mode=mode,
            read_value=self.has_value,
            client=client,
        )
        self.grant = None

    def acquire(self):
        start_time = time.monotonic_ns()
        record_event(
            "call", Time=start_time, ID=self.id, Client=SETTINGS["Name"], Node=SETTINGS["Node"], Interface="python",
            Resource=self.resource, Mode=self.mode, Try=self.timeout == 0, WithValue=self.has_value,
            Deadline=start_time + int(self.timeout * 1e9) if self.timeout >= 0 else 0,
        )  # fmt: skip
        try:
            self.lock.acquire()
        except loftlock.Timeout:
            is_conflict = (
                self.timeout == 0 and time.monotonic_ns() - start_time < TRY_TIMEOUT_NS
            )
            record_event(
                "fail", ID=self.id, Error="would-block" if is_conflict else "canceled"
            )
        except loftlock.LoftlockError as error:
            record_failure(self.id, error)
        else:
            self.grant = self.lock.grant
            self.record_grant()
        return self.grant is not None

    def convert(self, mode):
        """Converts without a timeout, and returns whether the lock still needs release."""
        conversion_id = create_request_id()
        is_downgrade = CONFLICTING_MODES[mode] <= CONFLICTING_MODES[self.mode]
        record_event(
            "call", ID=conversion_id, Client=SETTINGS["Name"], Node=SETTINGS["Node"], Interface="python",
            Resource=self.resource, Mode=mode, WithValue=self.has_value, Parent=self.id, Downgrade=is_downgrade,
        )  # fmt: skip
        try:
            if is_downgrade:
                self.prepare_release()
            self.grant.convert(mode)
        except loftlock.LoftlockError as error:
            record_failure(conversion_id, error)
            return not isinstance(error, LOSS_ERRORS)
        if not is_downgrade:
            record_event("release", ID=self.id)
        self.previous_ids.append(self.id)
        self.id, self.mode = conversion_id, mode
        self.record_grant()
        return True

    def record_grant(self):
        record_event(
            "grant", ID=self.id, Sequence=self.grant.sequence, Value=self.read_value()
        )
        self.record_use()

    def read_value(self):
        try:
            return decode_value(self.grant.value) if self.has_value else 0
        except loftlock.LockLostError:
            return 0

    def record_use(self):
        now = time.monotonic_ns()
        append_event(
            urllib.parse.quote_plus(self.resource) + ".shared",
            Type="write",
            Time=now,
            ID=self.id,
        )
        record_event("use", Time=now, ID=self.id, Valid=self.grant.is_valid)

    def prepare_release(self):
        self.record_use()
        value = (
            self.grant.sequence if self.has_value and self.mode in ("PW", "EX") else 0
        )
        record_event("release", ID=self.id, Value=value)
        if value:
            self.grant.value = encode_value(value)

    def release(self):
        try:
            self.prepare_release()
            self.lock.release()
        except LOSS_ERRORS:
            return
        if not self.grant.is_lost:
            for request_id in [*self.previous_ids, self.id]:
                record_event("released", ID=request_id)


def hold_resident_lock(client, mutex):
    request = Request(client, f"/resident/python/node{SETTINGS['Node']}/lock", "EX")
    is_granted = request.acquire()
    mutex.release()
    if not is_granted:
        return
    while not stopped.wait(0.05):
        request.record_use()
    exit_time = time.monotonic_ns() + SETTINGS["ExitDelay"]
    while client.is_closed and time.monotonic_ns() < exit_time:
        request.record_use()
        time.sleep(0.05)
    request.release()


def run_loop(client, mutex, seed):
    generator = random.Random(seed)
    while not stopped.wait(generator.uniform(0, 0.06 * SETTINGS["DelayFactor"])):
        timeout = generator.choice([0, generator.uniform(0.001, 0.01), -1, -1, -1])
        with mutex:
            request = Request(
                client,
                generator.choice(SETTINGS["Resources"]),
                generator.choice(MODES),
                timeout,
            )
            if not request.acquire():
                continue
            time.sleep(generator.uniform(0, 0.005))
            mode = generator.choice(MODES)
            if (
                generator.random() < 0.7
                or mode == request.mode
                or request.convert(mode)
            ):
                request.release()


def serve_audits(mutexes):
    with open(0, buffering=1, closefd=False) as lines:
        for _ in lines:
            for mutex in mutexes:
                with mutex:
                    pass
            os.write(1, b"answered\n")
    stopped.set()


def exit_on_exception(failure):
    traceback.print_exception(failure.exc_value)
    os._exit(1)


def main():
    threading.excepthook = exit_on_exception
    try:
        client = loftlock.Client(SETTINGS["Socket"])
    except loftlock.ConnectionClosedError as error:
        if not isinstance(error.__cause__, (FileNotFoundError, ConnectionRefusedError)):
            record_loss(str(error))
        return
    mutexes = [threading.Lock() for _ in range(3)]
    mutexes[0].acquire()
    threads = [threading.Thread(target=hold_resident_lock, args=(client, mutexes[0]))]
    threads += [
        threading.Thread(
            target=run_loop, args=(client, mutexes[index], 3 * SETTINGS["Seed"] + index)
        )
        for index in (1, 2)
    ]
    for thread in [
        *threads,
        threading.Thread(target=serve_audits, args=(mutexes,), daemon=True),
    ]:
        thread.start()
    while not stopped.wait(0.05):
        if client.is_closed:
            record_loss("the connection has ended")
            stopped.set()
    for thread in threads:
        thread.join()
    client.close()


if __name__ == "__main__":
    main()
