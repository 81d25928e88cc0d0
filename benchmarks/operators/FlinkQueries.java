import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.Map;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableDescriptor;
import org.apache.flink.table.api.TableEnvironment;

/** Runs telemetry queries as Flink SQL, and prints the JVM's CPU seconds for each. Arguments: input directory, state backend, queries. */
public class FlinkQueries {
    static final Map<String, String> QUERIES = Map.of(
        "sessions", "SELECT viewer, window_start, SUM(buffering_ms) * 1.0 / SUM(buffering_ms + playing_ms) FROM TABLE(SESSION(TABLE heartbeats PARTITION BY viewer, DESCRIPTOR(t), INTERVAL '30' SECOND)) GROUP BY viewer, window_start, window_end",
        "concurrent_viewers", "SELECT title, window_end, COUNT(DISTINCT viewer) FROM TABLE(HOP(TABLE heartbeats, DESCRIPTOR(t), INTERVAL '10' SECOND, INTERVAL '60' SECOND)) GROUP BY title, window_start, window_end",
        "ad_join", "SELECT i.id, c.id FROM impressions i JOIN clicks c ON i.viewer = c.viewer AND c.t BETWEEN i.t AND i.t + INTERVAL '60' SECOND");

    static double getCpuSeconds() {
        return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getProcessCpuTime() / 1e9;
    }

    public static void main(String[] arguments) throws Exception {
        for (int index = 2; index < arguments.length; index++) {
            Configuration configuration = Configuration.fromMap(Map.of(
                "parallelism.default", "1",
                "rest.bind-address", "127.0.0.1",
                "rest.address", "127.0.0.1",
                "rest.bind-port", "0",
                "jobmanager.bind-host", "127.0.0.1",
                "taskmanager.bind-host", "127.0.0.1",
                "taskmanager.host", "127.0.0.1",
                "state.backend.type", arguments[1],
                "execution.checkpointing.interval", "1 s",
                "execution.checkpointing.incremental", "true"));
            configuration.setString("taskmanager.memory.managed.size", "1 gb");
            configuration.setString("execution.checkpointing.dir", "file://" + System.getProperty("java.io.tmpdir") + "/checkpoints");
            TableEnvironment environment = TableEnvironment.create(EnvironmentSettings.newInstance().withConfiguration(configuration).build());
            for (String topic : new String[] {"heartbeats", "impressions", "clicks"}) {
                String columns = topic.equals("heartbeats") ? "title BIGINT, playing_ms BIGINT, buffering_ms BIGINT, " : "";
                environment.executeSql("CREATE TABLE " + topic + " (id BIGINT, viewer BIGINT, ts BIGINT, " + columns
                    + "t AS TO_TIMESTAMP_LTZ(ts, 3), WATERMARK FOR t AS t - INTERVAL '2.5' SECOND) "
                    + "WITH ('connector' = 'filesystem', 'format' = 'json', 'path' = 'file://" + arguments[0] + "/" + topic + "')");
            }
            double startSeconds = getCpuSeconds();
            environment.sqlQuery(QUERIES.get(arguments[index])).executeInsert(TableDescriptor.forConnector("blackhole").build()).await();
            System.out.printf("cpu_s %s %.2f%n", arguments[index], getCpuSeconds() - startSeconds);
        }
        System.exit(0);
    }
}
