"""A cluster whose areas have no control system but c104, an independent IEC 60870-5-104 stack."""

import asyncio
import json
import socket
import ssl
import subprocess
import threading
import time
from contextlib import suppress
from datetime import UTC, datetime

import c104

from harness.iec104 import START, STARTED

from .cluster import Cluster
from .formats import rows, rows_if_any, rows_in, unix
from .processes import free_port
from .script import CLEANUP, TOP, say
from .waiting import until

STATES = {"online", "alarm", "trouble", "bad_input", "unsafe_band", "certified"}
BREAKERS = {"breaker", "tie"}
GOOD = c104.Quality()
LISTENS_WITHIN_S = 30


def certify(name, authority=None):
    """Makes a key and a certificate, as docs/gateway.md says."""
    command = "openssl req -x509 -newkey rsa:2048 -nodes -days 365"
    command += f" -subj /CN={name} -keyout {name}.key -out {name}.pem"
    if authority:
        command += f" -CA {authority}.pem -CAkey {authority}.key"
        command += " -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(command.split(), cwd=TOP / "gateway", check=True, capture_output=True)


def security(name):
    folder, settings = TOP / "gateway", c104.TransportSecurity(validate=True, only_known=False)
    settings.set_certificate(cert=f"{folder}/{name}.pem", key=f"{folder}/{name}.key")
    settings.set_ca_certificate(cert=f"{folder}/ca.pem")
    return settings


def client_context(holder):
    context = ssl.create_default_context(cafile=TOP / "gateway/ca.pem")
    context.verify_flags = ssl.VERIFY_DEFAULT
    if holder:
        context.load_cert_chain(TOP / f"gateway/{holder}.pem", TOP / f"gateway/{holder}.key")
    return context


def is_served(holder, port):
    try:
        with (
            socket.create_connection(("127.0.0.1", port), 20) as plain,
            client_context(holder).wrap_socket(plain, server_hostname="127.0.0.1") as peer,
        ):
            peer.sendall(bytes([0x68, 4, START, 0, 0, 0]))
            return peer.recv(6)[2:3] == bytes([STARTED])
    except OSError:
        return False


def tunnel(port):
    """A plain port that leads to this one by TLS. c104 2.2.1's client fails every handshake itself."""
    own, context = free_port(), client_context("scada")

    async def copy(reader, writer):
        with suppress(OSError):
            while piece := await reader.read(65536):
                writer.write(piece)
        writer.close()

    async def dial():
        """Waits for the listener, since c104 can crash if a link closes just before its STARTDT."""
        deadline = time.monotonic() + LISTENS_WITHIN_S
        while True:
            try:
                return await asyncio.open_connection("127.0.0.1", port, ssl=context)
            except ConnectionRefusedError:
                if time.monotonic() > deadline:
                    say(f"the gateway has refused connections for {LISTENS_WITHIN_S} s")
                    raise
            await asyncio.sleep(0.1)

    async def join(reader, writer):
        with suppress(OSError):
            far = await dial()
            await asyncio.gather(copy(reader, far[1]), copy(far[0], writer))
        writer.close()

    async def serve():
        await (await asyncio.start_server(join, "127.0.0.1", own)).serve_forever()

    threading.Thread(target=asyncio.run, args=[serve()], daemon=True).start()
    return own


def add_points(owner, table, type_of):
    """By area, signal and name."""
    points = {}
    for row in table:
        number = int(row["station"])
        station = owner.get_station(number) or owner.add_station(number)
        point = station.add_point(int(row["address"]), type_of(row["signal"]))
        point.quality = c104.Quality.Invalid
        points[row["area"], row["signal"], row["name"]] = point
    return points


def input_type(signal):
    if signal in BREAKERS:
        return c104.Type.M_DP_TB_1
    return c104.Type.M_SP_TB_1 if signal == "outage" else c104.Type.M_ME_TF_1


def output_type(signal):
    return c104.Type.M_SP_TB_1 if signal in STATES else c104.Type.M_ME_TF_1


def is_input(row):
    return row["signal"] in {"meter_p", "meter_q", "charge", "outage", *BREAKERS}


class ControlRoom(Cluster):
    """Every process has the same clock, which `jump_to` sets."""

    offset_s = 0

    def role(self, who):
        return "gateway" if who == "gateway" else super().role(who)

    def launch(self, who, **options):
        self.environment[who] = {"FLEXGATE_CLOCK_OFFSET_FILE": str(TOP / "offset")}
        super().launch(who, **options)

    def now(self):
        return time.time() + self.offset_s

    def jump_to(self, moment):
        self.offset_s = moment - time.time()
        (TOP / ".offset").write_text(str(self.offset_s))
        (TOP / ".offset").rename(TOP / "offset")

    def connect(self, extras=(), tls=False, settings=""):
        """Drafts the points, and starts the gateway and both of its peers."""
        folder, source_port, self.port = TOP / "gateway", free_port(), free_port()
        self.metrics["gateway"] = free_port()
        config = (
            f"areas = {json.dumps([f'../{it}' for it in self.areas])}\n"
            f'listen = "127.0.0.1:{self.port}"\nmetrics = "127.0.0.1:{self.metrics["gateway"]}"\n'
            f'{settings}\n[[sources]]\naddresses = ["127.0.0.1:{source_port}"]\n'
        )
        folder.mkdir()
        if tls:
            for holder in ("ca", None), ("gateway", "ca"), ("scada", "ca"):
                certify(*holder)
            config += '[tls]\ncertificate = "gateway.pem"\nkey = "gateway.key"\n'
            config += 'authority = "ca.pem"\n'
        (folder / "config.toml").write_text(config)
        command = ["gateway", "--config", folder / "config.toml"]
        self.flexgate(*command, "--draft", *(f"--with={it}" for it in extras))
        self.flexgate(*command, "--check")
        table = rows(folder / "points.csv")

        secured = security("scada") if tls else None
        self.source = c104.Server("127.0.0.1", source_port, transport_security=secured)
        self.inputs = add_points(self.source, filter(is_input, table), input_type)
        self.master = c104.Client()
        port = tunnel(self.port) if tls else self.port
        self.link = self.master.add_connection("127.0.0.1", port, c104.Init.ALL)
        self.points = add_points(self.link, (it for it in table if not is_input(it)), output_type)
        self.start("gateway")
        for peer in self.source, self.master:
            peer.start()
            CLEANUP.callback(peer.stop)
        threading.Thread(target=self.keep_started, daemon=True).start()

    def keep_started(self):
        """c104 often connects and then sends no STARTDT, to any listener."""
        while not time.sleep(0.5):
            if self.link.state == c104.ConnectionState.OPEN_MUTED:
                self.link.unmute()

    def measure(self, area, signal, name, value, quality=GOOD, age_s=0, is_sent=True):
        point, at = self.inputs[area, signal, name], datetime.fromtimestamp(self.now() - age_s, UTC)
        if signal in BREAKERS:
            state = {1: c104.Double.ON, 0: c104.Double.OFF, None: c104.Double.INTERMEDIATE}[value]
            point.info = c104.DoubleInfo(state, quality, at)
        elif signal == "outage":
            point.info = c104.SingleInfo(bool(value), quality, at)
        else:
            point.info = c104.ShortInfo(float(value), quality, at)
        if is_sent:
            point.transmit(c104.Cot.SPONTANEOUS)

    def batteries(self, area):
        return [it for it in rows_in(self.held(area, "devices.csv")) if it["kind"] == "battery"]

    def measure_all(self, is_sent=True):
        """As the areas' files have things at first. Breakers are left as they are."""
        values = {(it["area"], "tie", it["tie"]): int(it["closed"]) for it in self.ties}
        values |= {key: 0 for key in self.inputs if key[1] == "outage"}
        for area in self.areas:
            values |= {(area, "meter_p", ""): 2.125, (area, "meter_q", ""): 0.5}
            for it in self.batteries(area):
                values[area, "charge", it["id"]] = float(it["e_mwh"]) * float(it["soc"])
        for key, value in values.items():
            self.measure(*key, value, is_sent=is_sent)

    def shown(self, area, signal, name=""):
        """What the master has, or None if that is invalid."""
        info = self.points[area, signal, name].info
        return info.value if info.quality.is_good() else None

    def record(self, keys, note):
        """Calls `note(key, value)` for each of these outputs that the master gets."""

        def listener(key):
            def hear(
                point: c104.Point, previous_info: c104.Information, message: c104.IncomingMessage
            ) -> c104.ResponseState:
                note(key, self.shown(*key))
                return c104.ResponseState.NONE

            return hear

        for key in keys:
            self.points[key].on_receive(listener(key))

    def orders(self, area, prefix=""):
        """The master's valid setpoints and device outputs."""
        signals = {prefix + it: it for it in ("setpoint_p", "setpoint_q", "p", "q")}
        keys = [key for key in self.points if key[0] == area and key[1] in signals]
        shown = {(signals[key[1]], key[2]): self.shown(*key) for key in keys}
        return {key: value for key, value in shown.items() if value is not None}

    def written(self, copy, start):
        """The same, as a copy's files have them for the newest cycle, if it has this start."""
        folder, orders = self.state(copy) / "outputs", {}
        for file, prefix in ("setpoints.csv", "setpoint_"), ("now.csv", ""):
            for row in rows_if_any(folder / file):
                if unix(row["time"]) == start:
                    orders[prefix + "p", row.get("id", "")] = float(row["p_mw"])
                    orders[prefix + "q", row.get("id", "")] = float(row["q_mvar"])
        return orders

    def follows(self, area, start, prefix="", copy=None):
        written = self.written(copy or area, start)
        return len(written) > 2 and are_alike(self.orders(area, prefix), written)


def play(room, steps):
    """Each step says what must soon be true, and how to tell."""
    for what, look in steps(room):
        if not until(look, room.STEP_S):
            say(room.log("gateway")[-3000:])
            return False, f"it is not so that {what}"
        say(time.strftime("%T"), what)
    return True, "the control room saw each output while it was true, and its readings got through"


def are_alike(shown, written):
    """To single precision."""
    is_near = lambda key: abs(shown[key] - written[key]) <= 1e-7 * abs(written[key]) + 1e-9
    return shown.keys() == written.keys() and all(map(is_near, written))
