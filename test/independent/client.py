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
        self.id = f"{SETTINGS['Name']}.{next(request_numbers)}"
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
        except loftlock.MemoryLimitError as error:
            record_event(
                "fail",
                ID=self.id,
                Error="memory",
                RetryAfter=int(error.retry_after * 1e9),
            )
        except loftlock.UnavailableError:
            record_event("fail", ID=self.id, Error="unavailable")
        except (loftlock.ConnectionClosedError, loftlock.LockLostError):
            record_event("fail", ID=self.id, Error="closed")
        else:
            self.grant = self.lock.grant
            record_event(
                "grant",
                ID=self.id,
                Sequence=self.grant.sequence,
                Value=self.read_value(),
            )
            self.record_use()
        return self.grant is not None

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

    def release(self):
        self.record_use()
        value = (
            self.grant.sequence if self.has_value and self.mode in ("PW", "EX") else 0
        )
        record_event("release", ID=self.id, Value=value)
        try:
            if value:
                self.grant.value = encode_value(value)
            self.lock.release()
        except (loftlock.ConnectionClosedError, loftlock.LockLostError):
            return
        if not self.grant.is_lost:
            record_event("released", ID=self.id)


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
            if request.acquire():
                time.sleep(generator.uniform(0, 0.005))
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
    except loftlock.ConnectionClosedError:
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
