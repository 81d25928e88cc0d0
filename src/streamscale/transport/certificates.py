"""Creates a cluster's certificate authority and its one certificate."""

import ipaddress
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from cryptography.x509.oid import ExtendedKeyUsageOID

from streamscale.errors import InvalidInputError
from streamscale.transport.credentials import (
    CA_FILE_NAME,
    CERTIFICATE_FILE_NAME,
    KEY_FILE_NAME,
    Credentials,
    create_credentials,
    load_credentials,
    write_private_file,
)

_VALIDITY = timedelta(days=3650)
_AUTHORITY_NAME = x509.Name.from_rfc4514_string("CN=streamscale cluster authority")
_CLUSTER_NAME = x509.Name.from_rfc4514_string("CN=streamscale")
_AUTHORITY_KEY_USAGE = x509.KeyUsage(
    digital_signature=False,
    content_commitment=False,
    key_encipherment=False,
    data_encipherment=False,
    key_agreement=False,
    key_cert_sign=True,
    crl_sign=True,
    encipher_only=False,
    decipher_only=False,
)


def create_certificates(directory: Path, hosts: Sequence[str] = ()) -> Credentials:
    """Create a token if there is none, and TLS files, in directory.

    hosts are the names and addresses that browsers and etcd clients verify; loopback is always included.
    The authority's key is discarded, so it can never sign another certificate.
    """
    alternative_names = [_parse_host(host) for host in dict.fromkeys(["localhost", "127.0.0.1", "::1", *hosts])]
    authority_key = ec.generate_private_key(ec.SECP256R1())
    cluster_key = ec.generate_private_key(ec.SECP256R1())
    authority = (
        _start_certificate(_AUTHORITY_NAME, authority_key, authority_key)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(_AUTHORITY_KEY_USAGE, critical=True)
    )
    usages = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH])
    certificate = (
        _start_certificate(_CLUSTER_NAME, cluster_key, authority_key)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(usages, critical=False)
        .add_extension(x509.SubjectAlternativeName(alternative_names), critical=False)
    )
    contents = {
        KEY_FILE_NAME: cluster_key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()),
        CERTIFICATE_FILE_NAME: certificate.sign(authority_key, hashes.SHA256()).public_bytes(Encoding.PEM),
        CA_FILE_NAME: authority.sign(authority_key, hashes.SHA256()).public_bytes(Encoding.PEM),
    }
    for name in contents:
        if (directory / name).exists():
            raise InvalidInputError(f"{directory / name} already exists; use a new directory")
    try:
        create_credentials(directory)
        for name, content in contents.items():
            write_private_file(directory / name, content)
    except OSError as error:
        raise InvalidInputError(f"cannot write certificates to {directory}: {error}") from error
    return load_credentials(directory)


def _start_certificate(
    subject: x509.Name, subject_key: ec.EllipticCurvePrivateKey, authority_key: ec.EllipticCurvePrivateKey
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(_AUTHORITY_NAME)
        .public_key(subject_key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - timedelta(days=1))
        .not_valid_after(now + _VALIDITY)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(subject_key.public_key()), critical=False)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key()), critical=False)
    )


def _parse_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        if not host or not host.isascii() or any(character in host for character in ":/, "):
            raise InvalidInputError(f"host {host!r} must be an IP address or a DNS name, without a port") from None
        return x509.DNSName(host)
