import pytest

from streamscale.errors import InvalidInputError
from streamscale.scenario.curve_file import read_curve


def create_curve(tmp_path, text, encoding="utf-8"):
    (tmp_path / "curve.csv").write_bytes(text.encode(encoding))
    return read_curve(tmp_path / "curve.csv")


@pytest.mark.parametrize(
    "text",
    [
        "time_s,value\n0,10\n60,40\n120,20\n",
        "\ufefftime_s,value\r\n0,10\r\n\r\n60,40\r\n120,20\r\n,\r\n",
        "Traffic export\n\nValue; Time_S\n10;0\n4e1;60\n20.0;120",
        "Time (s);Value\n0;0,5\n60;2,000\n120,0;1",
        "timestamp,value\n2024/03/14 10:00,1\n2024/03/14 10:01,4\n2024/03/14 10:02,2",
        'sep=,\n"Time","sum(rate(x{a=""b""}[5m]))"\n2024-01-01 00:00:00,500 req/s\n2024-01-01 00:00:30,\n'
        "2024-01-01 00:01:00,2K req/s\n2024-01-01 00:01:30,NaN\n2024-01-01 00:02:00,1.00 K req/s\n",
        "timestamp,value\n1704067200,1\n1704067260,4\n1704067320.0,2\n",
        "Time,events\n1704067200000,1\n1704067260000,4\n1704067320000,2\n",
        "Timestamp;Value\n01.12.2024 23:59;0,5\n02.12.2024 00:00;2\n02.12.2024 00:01;1\n",
        "Date,Time,Events\n1/12/2024,11:59 PM,1\n1/13/2024,12:00 AM,4\n1/13/2024,12:01:00 AM,2\n",
        "Time,Events\n31/1/2024 23:59,1\n1/2/2024 0:00,4\n1/2/2024 0:01,2\n",
        '{"status": "success", "data": {"resultType": "matrix", "result": [{"metric": {}, "values": '
        '[[1704067200, "1"], [1704067230, "NaN"], [1704067260, "4"], [1704067320, "2"]]}]}}',
        "time_s\tvalue\n120\t20\n60\t40\n0\t10\n",
        'TimeStamp,Value,Label\n"2024-01-01T00:00:00Z",10,0\n2024-01-01 00:01,40,1\n2024-01-01T01:02:00+01:00,20,0\n',
    ],
)
def test_curve_is_scaled_interpolated_and_repeated(tmp_path, text):
    assert create_curve(tmp_path, text).get_values([0, 30, 60, 90, 150]).tolist() == [0.25, 0.625, 1, 0.75, 0.625]


def test_value_column_is_selected_by_name(tmp_path):
    (tmp_path / "curve.csv").write_text("time_s,east,west\n0,1,4\n60,2,1\n")
    assert read_curve(tmp_path / "curve.csv", "west").values.tolist() == [1, 0.25]


def test_single_row_is_constant(tmp_path):
    assert create_curve(tmp_path, "time_s,value\n5,3\n").get_values([0, 1e6]).tolist() == [1, 1]


@pytest.mark.parametrize(
    ("text", "expected_text"),
    [
        ("", "expected the header"),
        ("0,1\n1,2\n", "expected the header"),
        ("time_s,value\n0,0\n", "no row has a positive value"),
        ("time_s,value\n0,1\n1,-2\n", "line 3: value is '-2'"),
        ("time_s,value\n0,nan\n1\n", "no row has a positive value"),
        ("time_s,value\n0,900 B/s\n1,1.1 GB/s\n", "line 3: value is '1.1 GB/s'; expected the same unit"),
        ("Time,east,west\n2024-01-01,1,2\n", r"the value columns are \['east', 'west'\]"),
        ('{"data": {"result": []}}', "the response has 0 series"),
        ("time_s,value\n0,1,234\n", "line 2: the row has 3 cells"),
        ("time_s;value\n0;1,234\n", "line 2: value is '1,234'"),
        ("time_s,value\n0,1\n0,2\n", "line 3: an earlier row has the same time"),
        ("timestamp,value\n01/02/2024,1\n01/03/2024,1\n", "line 2: timestamp is '01/02/2024', which may have the day"),
    ],
)
def test_error_names_line_and_value(tmp_path, text, expected_text):
    with pytest.raises(InvalidInputError, match=f"curve.csv: {expected_text}"):
        create_curve(tmp_path, text)


def test_other_encoding_is_refused(tmp_path):
    with pytest.raises(InvalidInputError, match="save the file as UTF-8"):
        create_curve(tmp_path, "time_s,value\n0,1\n", "utf-16")


def test_semicolon_file_whose_dots_may_group_digits_is_refused(tmp_path):
    path = tmp_path / "curve.csv"
    path.write_text("time_s;value\n0;950\n600;1.234\n")
    with pytest.raises(InvalidInputError, match=r"'1\.234' may have a decimal point or digit grouping"):
        read_curve(path)
