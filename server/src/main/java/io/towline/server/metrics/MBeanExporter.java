package io.towline.server.metrics;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import javax.management.Attribute;
import javax.management.AttributeList;
import javax.management.AttributeNotFoundException;
import javax.management.DynamicMBean;
import javax.management.JMException;
import javax.management.MBeanAttributeInfo;
import javax.management.MBeanInfo;
import javax.management.MBeanServer;
import javax.management.ObjectName;
import javax.management.ReflectionException;

/** Publishes samples as read-only MBeans. For one thread. */
public final class MBeanExporter {
  private final NodeMetrics metrics;
  private final Supplier<MBeanServer> beanServer;
  private final Set<String> registeredNames = new HashSet<>();

  public MBeanExporter(NodeMetrics metrics, Supplier<MBeanServer> beanServer) {
    this.beanServer = beanServer;
    this.metrics = metrics;
  }

  /**
   * Registers the MBeans that have appeared, such as those of a new broker, and removes those that
   * are gone.
   */
  public void updateRegistrations() throws JMException {
    MBeanServer server = beanServer.get();
    Set<String> names = metrics.getSamples().getBeans().keySet();
    for (String name : List.copyOf(registeredNames)) {
      if (!names.contains(name)) {
        server.unregisterMBean(new ObjectName(name));
        registeredNames.remove(name);
      }
    }
    for (String name : names) {
      if (registeredNames.add(name)) {
        server.registerMBean(new SampleBean(metrics, name), new ObjectName(name));
      }
    }
  }

  private record SampleBean(NodeMetrics metrics, String objectName) implements DynamicMBean {
    @Override
    public Object getAttribute(String name) throws AttributeNotFoundException {
      metrics.recordBeanRead();
      Object value = readValues().get(name);
      if (value == null) {
        throw new AttributeNotFoundException(name);
      }
      return value;
    }

    @Override
    public AttributeList getAttributes(String[] names) {
      metrics.recordBeanRead();
      Map<String, Object> values = readValues();
      return new AttributeList(
          Arrays.stream(names)
              .filter(values::containsKey)
              .map(name -> new Attribute(name, values.get(name)))
              .toList());
    }

    @Override
    public MBeanInfo getMBeanInfo() {
      MBeanAttributeInfo[] attributes =
          readValues().entrySet().stream()
              .map(entry ->
                  new MBeanAttributeInfo(
                      entry.getKey(),
                      entry.getValue().getClass().getName(),
                      entry.getKey(),
                      true,
                      false,
                      false))
              .toArray(MBeanAttributeInfo[]::new);
      return new MBeanInfo(getClass().getName(), objectName, attributes, null, null, null);
    }

    @Override
    public void setAttribute(Attribute attribute) throws AttributeNotFoundException {
      throw new AttributeNotFoundException(attribute.getName() + " is read-only");
    }

    @Override
    public AttributeList setAttributes(AttributeList attributes) {
      return new AttributeList();
    }

    @Override
    public Object invoke(String operationName, Object[] arguments, String[] signature)
        throws ReflectionException {
      throw new ReflectionException(new NoSuchMethodException(operationName));
    }

    private Map<String, Object> readValues() {
      return metrics.getSamples().getBeans().getOrDefault(objectName, Map.of());
    }
  }
}
